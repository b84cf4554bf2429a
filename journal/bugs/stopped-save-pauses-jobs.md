# A saving shutdown that was suspended kept every job paused

This was left open by [the fix for a killed command](hung-save-pauses-cluster.md), whose bug a model tester found.

**How it showed.** After Ctrl-Z on `keyspan shutdown --save`, every call waited for ever, and `keyspan status` showed a healthy cluster.

**Cause.** The holds last as long as the command's socket, and only its own agent knew of them.

**Fix.** The agent drops such a command once it has been stopped for 30 s on end. That is as safe as killing it, since a shutdown [checks its holds](save-outlives-its-hold.md) before it stops anything.
On every node, `keyspan status` names the node on which such a command runs.

**Tests.** `test_jobs_go_on_beside_a_saving_shutdown_that_stays_stopped` and `test_the_status_names_a_saving_shutdown_that_has_stalled`, in `clients.snapshot_faults`. Both timed out without the fix.

**Cost.** A saving shutdown that is suspended for longer fails, and must be run again.

**Not changed.** While the command waits for its disk, the jobs stay paused until the operator ends it, as the manual says. One long `fsync` on a slow disk looks just like a hung one, so any limit would make some saves fail every time.

**Three slips in that fix,** found by reading it.
- A command that was stopped under a tracer, in state `t`, was never dropped. Now it is. The test's `traced` case timed out without that.
- `keyspan status` failed against an agent of 0.6.0, which lacks the new field (`test_the_status_works_with_an_agent_that_predates_an_upgrade`).
- It said "Jobs are paused" before the command had come to every space. It now says "are being paused".

A command that is dropped after its last read still prints "saved" for each space, and that is true: the snapshot is whole. It then fails, and says that the jobs may have gone on.
