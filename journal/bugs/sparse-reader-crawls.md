# A read-only scan of scattered pages nearly stops when its node is full

**Open.** The reproducer of [an older bug](read-costs-memory.md) found it. That passed on 0.6.0, and runs out of time on 0.7.0 and 0.8.0 alike.

**How it shows.** With `memory_mb = 256`, a program reads one byte in each megabyte of a `SHM_RDONLY` attachment. The first 30,000 pages took 3 s, the next 5,000 took 6 s, and 5,000 more had not come after 27 s. No read gave a wrong value or an error.

| 100,000 pages | The test's time, with its cluster's start |
|---|---|
| a megabyte apart, read-only | not done after 60 s |
| a megabyte apart, writable | 23 s |
| in a row, read-only | 10 s |

**Likely cause.** A page leaves a read-only mapping only after [a look for private copies](pinned-read-only-attachment.md), and an eviction is such a departure. A profile of the slow phase shows `StaleCopies::sweep`, `add_doubt` and scans of `pagemap` at its top.
We did not find out why the looks fall behind, and tried no fix. They guard against stale reads, so a change needs more testing than there was time for.

**Test.** `test_a_read_only_scan_goes_on_when_its_node_is_full` is expected to fail. It takes a minute, so it is among the heavy ones.
