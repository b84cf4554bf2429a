# ftok can give other keys after a restart

**Found by** us.

**Cause.** A local path takes the key of the first machine's file, and that record lives in memory. After a restart another machine may be first.

**Why no rule fixes it.** A key that outlasts every record must come from what all machines see alike, which is only the path. But on one machine, a hard link or a renamed file has the old name's key, and `ftok` agrees with a formula over `stat`.
A hash of the path breaks both in plain use, to mend a key that a program has kept through the end of all its objects. So the records must be stored, and a snapshot does that. A shard that loses every copy takes its records with its objects, and `ftok` then says so.

**The failed restore.** The records of files and devices belong to no key space, so a failed restore leaves them. They never replace one that is in use, so no program on the new cluster sees a key change. Making them wait for the commit was rejected on paper. They would then come only after all the pages, and any `ftok` in that time would fix another key for its file. The restored job would miss its objects, after a restore that succeeded.
Taking them back after a failure is safe only for those that nobody has used, which the records do not say.

**No longer a known issue.** What is left is not fixed, and is now in [the reference](../../docs/reference.md). See [the verdict](../decisions/refuting-known-issues.md), which also names the test of what holds.
