# MSG_INFO can give a count that was never true (open)

**Found by** the model tester `calls`. A process always had one or two queues, and under 3% packet loss MSG_INFO on another
node said 0 or 3. SEM_INFO and SHM_INFO share the code, and the totals of messages are torn in the same way.

**Cause.** The answer adds up the shards' tallies, which are taken at different moments.

**Tried, and undone.** For objects, the caller surveyed until two surveys agreed, and had the census hold creations meanwhile
([get-never-refused](get-never-refused.md)). The counts were then right. But the model tester `b-core` ran `ipcs -s -u` during a job's teardown, and every
creation in the space waited 5 to 6.6 s for the last removal. Removals need not be waited for, since a count that only falls passes through every
value. But the hold would still last as long as any one shard is silent, and a status call must not stop jobs. That is worse than the bug.

These other ways were reasoned, not built.

| way | what stands against it |
|---|---|
| survey until two agree | never ends beside a program that keeps sending |
| bounds from two surveys, as in [false-enospc](false-enospc.md) | they meet only when nothing changes |
| a cut by markers or by clocks | programs order their calls by means that shards cannot see, and clocks differ |
| hold every change between two surveys | exact, but each `ipcs` would stop every queue for as long as the slowest shard takes, which behind a cut has no bound |

**Test.** `test_msg_info_counts_the_messages_of_one_moment`, which is expected to fail.
