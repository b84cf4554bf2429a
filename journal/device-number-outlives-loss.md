# A node kept a stopgap device number after a recovery

The model tester `t3-ops` found it. While shard 0 was lost, one `ls -l` on a node fixed a private `st_dev` there until its agent was restarted. After `accept-loss`, new jobs that make keys from `stat` had one queue on that node and another elsewhere.

**Cause.** `stat` may not fail, so the translator answers the shard's EIO with a private number. It remembered that like a real answer, and so did the table that the shims read.

**Fix.** The translator does not remember it, and the table marks it as provisional, which makes a shim ask again.

**Test.** `faults.device_numbers_agree_again_once_their_shard_is_reborn`. Its first form expected two returned nodes to differ during the loss. They do not on one machine, since the private number comes from the boot id.

**Cost.** While shard 0 is lost, each `stat` of such a file system asks the agent. A program that runs through the recovery sees the number change once.

**Not taken.** Failing the shim's request would have needed no mark. But a shim stops asking for a second after a refusal, and would then give other file systems now one number and now another.
