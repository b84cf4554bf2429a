# A saving shutdown on a hung disk paused every job, even once killed

**Found by** a model tester, with `fsfreeze`.

**Cause.** The holds last as long as the command's socket. A process that waits for such a disk cannot end, so the socket stayed open.

**Fix.** Twice a second, the agent drops each connection whose process has a fatal signal pending. That covers snapshots and restores too.

**Test.** `test_a_killed_command_holds_nothing_while_its_disk_keeps_it_from_ending` in `clients.snapshots`.

**Cost.** One read of `/proc` for each connection at each check.

**Not changed.** A command that is only hung or stopped keeps the jobs paused, since a pause that ended by itself would fail a slow save. `keyspan status` and `blocked` did not show that pause. [A later fix](stopped-save-pauses-jobs.md) covers the stopped command and `keyspan status`.
