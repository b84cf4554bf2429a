# A writer of every other page pays for those that it skips

This is open, as `skipped-pages-are-charged`.

**How it showed.** On four agents of 300 MB, a job that wrote 195 MB [got SIGBUS at 105 MB](snapshots-at-a-busy-site.md). It had just removed another segment, so we suspected memory that was freed late.
That was wrong: a model tester replaced such a segment five times in a row with no error. The job differed in writing only every other page.

| A loop that is not proven writes 8 MB, to one page in every | 1 | 2 | 3 | 4 | 8 | 64 |
|---|---|---|---|---|---|---|
| MB charged, for two copies | 16 | 30 | 46 | 15 | 16 | 16 |

A plain counted loop paid only for its own pages, at strides of 2, 3 and 8.

**Cause, by reading.** A scan may miss its pattern by two pages, so these strides count as a run. Blank pages are then mapped ahead for writing, and come back as changed. A page is [charged even if it holds zeros](../decisions/memory-budget.md), so that
a program which touches its whole segment first is never refused later. The skipped pages take no real memory. A quota counts a segment's whole size, so it is not affected.

| Idea, not built | What stands against it |
|---|---|
| Refund pages of zeros that were mapped ahead | A `memset` to zero looks the same, and its program could then get SIGBUS long after its start. |
| Map no blank page ahead | Filling a segment would be [20 times slower](inexact-statistics.md#shm_rss-left). |
| Map none ahead once memory is short | The room has been charged by then. |

**Test.** `test_a_writer_of_every_other_page_pays_only_for_those` in `memory.budget` is expected to fail.
