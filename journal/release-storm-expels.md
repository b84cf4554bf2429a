# Many releases at once got a node expelled

**Found by** the model tester `t-core`. It came with strict saves, and was never released.

**How it showed.** One process kept writing a cell in each megabyte of a 16 GB segment. When 900 others on its node posted at a barrier, the agent stalled for 2.4 s. With 1,500 it was expelled.

**Cause.** Each release flushed every extent at risk, and then waited for each by itself. A batch of calls starts in one turn of the loop.

**Fix.** A release flushes only the extents whose rights have changed, or whose write-back has ended, since the last. It waits with one mark, until no older ticket is open.

**Test.** `StrictSaves.ReleasesThatComeTogetherShareTheirWork` in `unit.pages`.

**Cost.** Two more sets to keep. Without strict saves, a release still goes through the extents that ended processes have left unsaved.
