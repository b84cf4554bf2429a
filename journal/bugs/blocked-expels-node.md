# One `keyspan blocked` got a node expelled

Found in 0.4.0 by the model tester `calls`. 900 readers each held SEM_UNDO counts on 2,000 semaphores, with a writer asleep on
each. An ordinary user's `keyspan blocked` stalled an agent past its lease, and the node's programs were killed.

**Cause.** The set listed every holder of every contested semaphore, 1.8 million in all, and the agent made JSON of them in one
turn of the loop that renews its lease.

**Fix.** A set lists about 4,096 holders, shared among the semaphores that are waited for and at least three for each, and gives
every sleeper the true count. It lists only holders whose end would help a sleeper.

**Test.** `test_listings_are_whole_though_they_come_in_parts` in tests/cli/test_profile.py.

**Cost.** `blocked --json` names only some holders of such a set. Its new `holder_count` has the number.
