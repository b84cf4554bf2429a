# Many releases at once got a node expelled

**Found by** the model tester `t-core`. It came with strict saves, and was never released.

**How it showed.** One process kept writing a cell in each megabyte of a 16 GB segment. When 900 others on its node posted at a barrier, the agent stalled for 2.4 s. With 1,500 it was expelled.

**Cause.** Each release flushed every extent at risk, and then waited for each by itself. A batch of calls starts in one turn of the loop.

**Fix.** A release flushes only the extents whose rights have changed, or whose write-back has ended, since the last. It waits with one mark, until no older ticket is open.

**Test.** `StrictSaves.ReleasesThatComeTogetherShareTheirWork` in `unit.pages`, and `NoStrictSaves.ReleasesShareTheWorkOfAWriterThatHasLeft` for the same mistake under the other policy.

**Cost.** Two more sets to keep. Without strict saves, while more than 256 extents of ended or forked processes are unsaved, a release waits for every save under way.
