# Programs read zeros when the agent, the warden and the anchor were killed together

**Found by** the model tester `leads`, in 0.4.0, from a remark in [freeze and fence](../decisions/freeze-and-fence.md).

**How it showed.** Programs that waited for a page printed zeros in 4 of 8 such kills, with init scheduled late.

**Cause.** Absent pages read as zeros once the last descriptor of a userfaultfd closes. Four processes share the table that holds them. Init got SIGKILL when the warden died, and the kernel closes a dying init's
descriptors before it kills the namespace. So init was never a holder at the moment that mattered. All four also had one cgroup and one command line, so `systemctl kill` or `pkill -f` took them all.

**Fix.**

- Init is no longer killed by the warden or the agent. It watches both, and is told when the programs must end. It sends them SIGKILL itself, and only then exits. SIGKILL for init follows a second later, in case.
- Its parent-death signal is SIGCONT, so that the fence works on a stopped init too, and its pages are locked.
- Init and the anchor live in the cgroup `keyspan-guards`, outside the agent's service, and the anchor has no command line.

**Test.** `test_programs_that_wait_for_a_page_die_without_reading_zeros` in `tests/cli/test_drill.py`, with the victims chosen by role, by cgroup and by command line. `test_a_stopped_warden_means_the_fence[warden init]` guards the new fence.

**Cost.** The fence now needs a few instructions of init's, where it needed only init's exit. An init that a debugger holds delays it by a second if the agent runs, and for as long as it is held if the agent and the warden are stopped too.
An empty cgroup stays on the machine.

## When all four are killed

SIGKILL to all four by pid opened the gap again, in about five runs of six. That was the known issue `all-holders-killed`. We long looked for a holder that SIGKILL cannot end before the programs, and found none:

| Holder | Why not |
|---|---|
| a process stopped at PTRACE_EVENT_EXIT | its tracer's exit releases it just before the namespace is killed; two that trace each other never end |
| an AIO poll on the descriptor, in the program's own address space | the right lifetime, but a fork does not inherit it, and every exit would wait for an RCU grace period |
| the descriptor in flight on a socket | that socket needs a holder in turn |
| an io_uring that has the descriptor registered, and is mapped in each program | the best lead. In a small program outside Keyspan, a read of an absent page then went on waiting after the last close, where it had given zero. It was not built into the agent: every program would get a mapping, the ring would have to be closed to its user, and many sites turn io_uring off |

Any holder that is a process, or is kept by one, can be killed with the rest. So we concluded, wrongly, that a cure must lie in the programs' own address spaces or descriptor tables.

[Held exits](../decisions/held-exits.md) offer a holder that SIGKILL cannot end: an anchor inside the programs' namespace would wait at the gate with the table still open. But that table also keeps the gate open.
If every process outside were killed, as when a container ends, nobody could let it go, and the node's processes would be stuck for good. So it was not built.

**Fix.** No holder is needed if the table's closing itself kills the programs first. The agent opens a reader of one pipe for each guarded process, with `O_ASYNC`, that process as owner, and SIGKILL as its signal (`host/pager/address_spaces/kill_switch`).
The only writer is in the same table, at a higher number than those readers and their userfaultfds. A dying table's files are released from the highest number down, so the signals leave before any userfaultfd closes.
The test's two orders of killing all four failed in 6 runs of 6 without it, and passed in 12 of 12 with it, on Linux 7.3.

**Cost and limits.** Each process with a segment takes one more descriptor and about six system calls. The order of release is the kernel's habit and no promise, so the test guards it.
A child is covered once the agent has identified it, which for libc's `fork` is before it returns.

**Crowded nodes.** At first, processes got no reader once an eighth of the agent's descriptors were in use. Now all do (`test_no_program_reads_zeros_though_the_agent_has_few_descriptors`), so a given limit serves somewhat fewer.

**Left: `bare-child-reads-zeros`.** The kernel's notice of a fork names no child. One that the shim did not see made, or that is in a pid namespace of its own, has no reader until the agent identifies it. The holders above would cover it, and failed for the reasons given.

**No longer a known issue.** What is left is not fixed, and is now among [the assumptions](../../docs/guarantees.md#what-is-assumed). See [the verdict](../decisions/refuting-known-issues.md), which also names the test of what holds.
