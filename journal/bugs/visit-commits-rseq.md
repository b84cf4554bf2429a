# A shard finished a restartable sequence

**Found by** a model tester.

**How it showed.** Processes on one processor lost about 14% of their additions to its counter in a hot page.

**Cause.** The thread had slept in the sequence, so the kernel would restart it. But the shard made the store, and moved the thread past the end.

**Fix.** A thread whose `rseq_cs` is set fetches the page.

**Test.** `test_a_restartable_sequence_loses_no_addition` in `memory.visits`.

**Cost.** One more read of the thread's memory for each remote execution.
