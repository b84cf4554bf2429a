# Two signals in turn starve a spread worker's writes

**Found by** a model tester. With 5 ms of delay, and SIGUSR1 and SIGUSR2 in turn every 5 ms, a worker wrote 5 to 8 of 100 lines in 6 s. It wrote the rest after the signals had ended. 0.6.0 passes.

**Cause.** [A signal merges](spread-sigcont-starves-writes.md) only with the last in the agent's queue, and answers wait behind that queue.

**Status.** Open. No fix was attempted.

**Test.** `test_two_signals_in_turn_starve_no_write` in `spread.overtaking` is expected to fail.

**Untried.** Merging with any like signal that has not gone. That must keep the order of stops and SIGCONTs.
