# A writer of every other page paid for those that it skipped

**How it showed.** On four agents of 300 MB, a job that wrote 195 MB [got SIGBUS at 105 MB](snapshots-at-a-busy-site.md). It had just removed another segment, so we suspected memory that was freed late.
That was wrong: a model tester replaced such a segment five times in a row with no error. The job differed in writing only every other page.

| A loop that is not proven writes 8 MB, to one page in every | 1 | 2 | 3 | 4 | 8 | 64 |
|---|---|---|---|---|---|---|
| MB charged, for two copies | 16 | 30 | 46 | 15 | 16 | 16 |

A plain counted loop paid only for its own pages, at strides of 2, 3 and 8.

**Cause, by reading.** A scan may miss its pattern by two pages, so these strides count as a run. Blank pages are then mapped ahead for writing, and come back as changed. A page is [charged even if it holds zeros](../decisions/memory-budget.md), so that
a program which touches its whole segment first is never refused later. The skipped pages take no real memory. A quota counts a segment's whole size, so it is not affected.

**Fix.** A guess opens blank pages ahead only in a run whose every page has been seen to get data, and only for an eighth of that run's length (`core/pages/prefetch/fills`). Any other blank page is opened at its own fault, or by a proof.
So a loop that skips pages pays for none of them. A dense run that is not proven can still be charged an eighth more, and at most 1 MB, at its end.
After its first 8 MB or so, a run is only [sampled](../decisions/shard-loops.md#bulk), so a loop that then begins to skip a few pages can pay for about 1 MB of them.

| Other idea | What stands against it |
|---|---|
| Refund pages of zeros that were mapped ahead | A store of zeros looks the same. Its page would count as never written, so a guess could take it and a crash could lose it. |
| Map no blank page ahead | It is exact, and was built. Filling 256 MB took 6.2 s in place of 0.6 for a loop that is not proven, and 6.5 s in place of 0.3 for a `read` of zeros. Every `read` would pay that. |
| Map none ahead once memory is short | The room has been charged by then. |

**Tests.** `test_a_writer_that_skips_pages_pays_only_for_the_others` in `memory.budget`, which was expected to fail, and `Rationing.SkippedPagesCostAtMostAnEighthOfTheRunBeforeThem` in `unit.pages`.

**Cost.** Unproven fills with zeros, or from the end backwards, take a fault for each page, as in that trial. Other fills of 256 MB took as long as in 0.6.0, in one run each: 0.70 s for the loop, 0.64 s for a `read` and 0.28 s for a `memset` to zero.
