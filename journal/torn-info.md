# MSG_INFO can give a count that was never true (open)

**Found by** the model tester `calls`. A process always had one or two queues, and under 3% packet loss MSG_INFO on another
node said 0 or 3. SEM_INFO and SHM_INFO share the code, and the totals of messages are torn in the same way.

**Cause.** The answer adds up the shards' tallies, which are taken at different moments.

**Not fixed.** These were reasoned, not built.

| way | what stands against it |
|---|---|
| survey until two agree | never ends beside a program that keeps creating or sending |
| bounds from two surveys, as in [false-enospc](false-enospc.md) | they meet only when nothing changes |
| a cut by markers or by clocks | programs order their calls by means that shards cannot see, and clocks differ |
| recall the allowances, hold creations at the census, survey until two agree | should work for objects, and is the one to try; leaves the messages torn |
| hold every change between two surveys | exact, but each MSG_INFO stops every queue for as long as the slowest shard takes |

**Test.** `test_msg_info_counts_the_messages_of_one_moment`, which is expected to fail. It is a race, and showed in two runs of three.
