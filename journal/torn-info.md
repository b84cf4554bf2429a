# MSG_INFO gave a count that was never true (open for messages)

**Found by** the model tester `calls`. A process always had one or two queues, and under 3% packet loss MSG_INFO on another
node said 0 or 3. SEM_INFO and SHM_INFO share the code, and the totals of messages are torn in the same way.

**Cause.** The answer adds up the shards' tallies, which are taken at different moments.

**Fix, for objects and their sizes.** The caller surveys until two surveys agree. If the first two do not, it has the census hold
creations ([get-never-refused](get-never-refused.md)) and recalls the allowances, so that only removals are left, and those run out.

**Cost.** Two surveys for each such call, in place of one. Beside changes it takes four or more, creations of that kind in that space
wait meanwhile, and for 10 s afterwards each asks the census.

**Not fixed: messages, their bytes, and resident pages.** These ways were reasoned, not built.

| way | what stands against it |
|---|---|
| survey until two agree | never ends beside a program that keeps sending |
| bounds from two surveys, as in [false-enospc](false-enospc.md) | they meet only when nothing changes |
| a cut by markers or by clocks | programs order their calls by means that shards cannot see, and clocks differ |
| hold every change between two surveys | exact, but each `ipcs` would stop every queue for as long as the slowest shard takes, which behind a cut has no bound |

**Tests.** `Registry.InfoCountsTheObjectsOfOneMoment`, and `test_msg_info_counts_the_messages_of_one_moment`, which is expected to fail.
