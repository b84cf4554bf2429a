# After a warden's death, `keyspan run` returned before its programs' undo

**Found by** a model tester's [recorded check](../measurements/checking-three-hops.md). A warden was killed, and `keyspan run` said so and returned. A call from another node then found an undo missing, 140 ms before the expulsion.

**Wrong guess.** We thought that a dead warden let held exits go. It does not: with the lock in the runner's own program, the test passed. It failed only with the lock in that program's child.

**Cause.** The agent told each runner why its program was being killed as the killing began. The runner took that for the answer to its request to settle, so it returned as soon as it had reaped its own program.
That one owed nothing, while its children were still held. Inquiries used to hide the gap.

**Fix.** The agent stops admitting programs at once, but answers the runners only when the node's programs are gone. By then every held exit has been committed, or the node has been expelled or stopped.
Having the runner wait for the reaper's end was rejected, since one stopped runner would then hold all the others.

**Cost.** If another runner is stopped, or a program is stuck in the kernel, a runner returns one to three seconds later.

**Test.** `test_a_runner_reports_the_loss_of_a_guard_only_after_the_undo_of_a_child` in `clients.exits`, for the warden and for init.
