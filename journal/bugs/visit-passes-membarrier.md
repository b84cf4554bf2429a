# An early load passed a sibling's membarrier

**Found by** a model tester.

**How it showed.** In Dekker's test with `membarrier` for a fence, both threads missed the other's store in 105 of 2,795 rounds.

**Cause.** A private variable was read before the thread's store had run at the shard, and the barrier did not wait for that store.

**Fix.** Among threads, no variable goes with instructions that make a plain store.

**Test.** `test_no_load_passes_a_siblings_membarrier` in `memory.visits`.

**Cost.** Such an execution ends at its first private load, so a threaded program may need more trips.
