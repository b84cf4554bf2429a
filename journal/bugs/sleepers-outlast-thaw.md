# A freeze killed a node with thousands of sleeping calls

A model tester found this in 0.6.0.

**How it showed.** The network was down for 3 s, with 3,000 threads in `msgrcv`. The agent killed all programs, as the warden had not thawed them.

**Cause.** A thread in a call never stops for the process that hides the freeze, so each got a helper process of its own, at 1.1 ms.

**Fix.** Threads in Keyspan's own calls are passed over, since the shim deals with their results. The agent waits for as long as the hiding makes progress.

**Test.** `test_a_freeze_starts_no_process_for_a_sleeping_call` in tests/guards/test_crowds.py.

**Cost, and what is left.** One more read of /proc for each thread, while the programs are frozen.

**A later race.** `test_a_freeze_starts_no_process_for_a_sleeping_call` failed once on busy cores. By our reading, the freeze had woken a sleeper that had no core yet, so `/proc` showed it as running and not in its call. The sweeper now waits up to 200 ms in all for such threads.
