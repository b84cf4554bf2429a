# A node kept a stopgap device number after a recovery

The model tester `t3-ops` found it. While shard 0 was lost, one `ls -l` on a node fixed a private `st_dev` there until its agent was restarted. After `accept-loss`, new jobs that make keys from `stat` had one queue on that node and another elsewhere.

**Cause.** `stat` may not fail, so the translator answers the shard's EIO with a private number. It remembered that like a real answer, and so did the table that the shims read.

**Fix.** The translator does not remember it, and the table marks it as provisional, which makes a new program ask again. One that has been given the number keeps it.

**What failed.** At first every `stat` asked again. The model tester `b4-clients` showed that `accept-loss` then changed the number under a running `find -xdev`, which listed 9 of 40 files and gave status 0 (`device-number-moves-under-find`).

**Test.** `faults.device_numbers_agree_again_once_their_shard_is_reborn`. Its first form expected two returned nodes to differ during the loss. They do not on one machine, since the private number comes from the boot id.

**Cost.** While shard 0 is lost, each program's first `stat` of such a file system asks the agent. A program keeps 32 such numbers.

**Not taken.** Failing the shim's request would have needed no mark. But a shim stops asking for a second after a refusal, and would then give other file systems now one number and now another.
