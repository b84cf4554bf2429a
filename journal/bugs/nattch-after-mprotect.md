# shm_nattch forgets pieces that Linux keeps apart

This was [mostly fixed later](inexact-statistics.md).

The model tester `t3-clients` found it. After `mprotect` of part of an attachment and back, Linux counts 2 attachments and Keyspan 1.

**Cause.** Linux counts mappings, and never merges those of a segment, because they have a `close` method. A memfd's have none, so the kernel merges them again, and the agent counts what is there.

**At first nothing was built.** The count is still zero exactly when Linux's is, so a removed segment ends at the right moment. A fix would need a record of every split, kept right through forks, `mremap` and `munmap`, beside the kernel's own mappings, which are the only record now. It is part of `inexact-statistics`.

**Test.** `test_shm_nattch_counts_pieces_whose_protection_was_restored`, which now passes.
