# A warden that waited for swap let its programs outlive their lease

A model tester found this in 0.6.0.

**How it showed.** On a swapping machine a lock had two holders, and the old one read stale data for seconds.

**Cause.** The fence was a SIGKILL for the warden, and init acted on the warden's death. A process in direct reclaim does not die.

**Fix.** The fence is also a timerfd that init polls, so init kills the programs whatever the warden does. Both lock their code and data in memory. The warden's own timer stays, since its death wakes a stopped init.

**Test.** `test_the_fence_holds_though_the_warden_cannot_die` and `test_the_guards_code_is_locked_in_memory` in tests/cli/test_warden.py, which fail on 0.6.0.

**Cost, and what is left.** The agent's code stays resident. The tester's script passes, but it depends on chance: its one run on 0.6.0 that day passed too.

**The case again.** It exits 0 on an emulated Linux 6.12. The warden still waited for the disk in state D, but the old holder's last read came before the new holder's store in every round.
