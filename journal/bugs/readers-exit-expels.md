# The exit of 900 readers got their node expelled

A model tester found this in 0.6.0.

**How it showed.** Each had read all over 4 GB. The agent was silent for 24 s.

**Cause.** For each exit, `Writers` searched every extent's list of processes four times, and hundreds of exits shared a turn.

**Fix.** An extent's uses are indexed by process, a process lists its own extents, and exits get one slice.

The slices at first broke up the sums of detaches, so 250 exits with 4,000 segments made a million calls, and `memory.mappings` timed out. The sums now wait for the last exit. That also showed that `EndBarrier` searched all overdue ends for each new one; they are now indexed by home.

**Test.** `CrowdedLoop` tests the slices. Only the tester's case, which takes minutes, covers the index.

**Cost, and what is left.** One more entry for each process and extent.
