# Repeated SIGCONTs starved a spread worker's writes

**Found by** a model tester, in [the fix for stopped workers](spread-stopped-worker-takes-input.md). No release has it.

**Cause.** The stand-in turned a call back after every SIGCONT, however often it had done so already. Also, each signal takes a round trip, and answers wait behind signals. So any signal that came faster than that made a queue that only grew.

**Fix.** A call is turned back at most twice: once for a bare SIGCONT, and once for one that is the agent's or comes with another signal. In the agent, a signal merges with the last in the queue if the two are alike and neither has gone. Real-time signals never merge.

**Test.** Without the fix, `test_repeated_sigconts_starve_no_write` in `spread.order` made no write through 1,000 signals. In `test_a_repeated_signal_starves_no_write` in `spread.overtaking`, SIGWINCH let 4 of 20 writes through in 20 s, and SIGCONT ran into the time-out.

**Cost.** A call can again be made for a killed thread, if it has used up its turn and another stop catches it on its way back. Real-time signals that keep coming faster than a round trip still queue, and hold answers up.
