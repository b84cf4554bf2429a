# Tests that failed by chance before 0.7.0

A model ran the newest tests again and again, nine suites at a time on nine cores that other work also used.

## `upgrade.start`

**How it showed.** In 6 cases of 40, node0 was not admitted within 20 s.

**Cause.** The test was wrong. It crashes a new cluster's nodes in turn, and then gives the three voters an old release's log. If the crashes are slow, the council first gives node0's seat to node3, which then keeps a log of the discarded cluster. The restarted nodes hold two clusters' logs, and do not choose between them.

**Fix.** The test removes node3's log. Its limits and assertions are the same. With a wait for that log after the first crash, three of the five cases failed before, and none after.

## `cli.recovery`, and every test that needs shards on all its nodes

**How it showed.** Two cases found no chain on the nodes that they meant to lose, or waited in vain for a shard to wait. In the one whose status was kept, three of six nodes were up and held no shard.

**Cause.** `keyspan up` returns when every node serves and no shard is moving. A node that joins after the first layout gets its shards 1.5 s later, so that can hold too early. Of 33 starts of six nodes on busy cores, 25 ended with an uneven layout, and 1 of 12 with little load. No data is at risk, but many tests assume an even one.

**Fix.** `LocalCluster` waits for the shards to come to rest, as some tests already did by themselves. All of 40 starts on four busy cores were then even.

A run of `clients.ends` from before that fix also searched for nine minutes for an object on nodes 2 and 3 alone. The same cause would explain it, but its status was not kept.

## Two tests of which thread gets a signal

**Cause.** The tests were wrong, as [that of `getppid`](getppid-test-raced-its-own-thread.md) was. A new thread unblocks its signals as it starts, and then takes any that is pending for a first thread that has not run yet. Linux does the same.

**Fix.** Both wait for their threads to start. The numbers of signals and the assertions are the same. These are failures among runs, twelve at a time on three busy cores:

| Test | Before, on Linux | Before, on Keyspan | After, on Linux | After, on Keyspan |
|---|---|---|---|---|
| `a_post_sends_no_signal_to_another_thread` | 6 of 27 | 3 of 11 | 0 of 25 | 0 of 11 |
| `test_other_waiters_leave_the_first_thread_its_alarms` | 11 of 187 | 0 of 100 | 0 of 762 | 0 of 96 |

With [its bug](unlock-redirects-signal.md) put back, the first failed 14 runs of 15. Undoing the second's fix in `left_to_this_thread` failed neither its old form nor its new one. On Linux, the new one failed all four runs in which its waiters kept blocking and unblocking signals.

## `test_a_thawed_semop_fails`

**Found by** reading; it was never seen to fail by itself. Its `semop` timed out after 0.9 s, within which the test had to count the sleeper, move it to another cgroup and freeze it. A pause of 0.9 s there gave EAGAIN, on the bare kernel too.

**Fix.** That time-out only ends a call that wrongly starts again, and is now 30 s. The test passes with the pause, and still fails if the call is made again after its EINTR.

## `memory.short_sections`

**How it showed.** With several suites on three cores, it waited 120 s in vain for visits to outnumber saves by 200, in 2 runs of 2.

**Cause.** The test was wrong. Its programs got a signal every 7 ms, which is every five or six turns on quiet cores but about every turn on crowded ones. Sections then often fetch their page after all, and the node rightly stops visiting for up to 1,024 of them. In 30 s one run made 137 visits and 4,472 saves. With the signal blocked, the same load gave 7,007 and 19.

**Fix.** The period doubles when fewer than four turns came between two signals, and otherwise halves, down to the old 7 ms. So quiet cores get somewhat fewer signals too. The test's limit and assertions are the same. It passed 15 runs of 15 under that load and 5 of 5 without, and still fails with `pages.pin = false`, which turns visits off.

## Failures that were left

These ran into a time limit, or lost a lease, with over 100 threads ready to run on 32 cores. Nothing was changed.

| Test | Failed under that load | Failed with three suites on nine cores |
|---|---|---|
| `test_patterns_in_bad_weather`, both cases | 5 of 5 | 0 of 4 |
| `memory.postgres`, whose 100 new connections have 120 s | 3 of 3 | 0 of 4 |
| `test_threads_in_a_burst_take_turns_beside_remote_execs` | 1 of about 12 | 0 of 3 |

`cli.recovery` also once waited in vain for its count of saved pages, and once for a lost shard. Both came before the wait for rest, and neither was traced.

## A second look at the changed tests

A model tester who wrote none of them compared the old and new forms, with mutations where in doubt.

- **Restored:** the case for a handler of SIGABRT in `proofs.claims` had come to guard nothing.
- **Looser, and kept:** `memory.short_sections` now sends fewer signals on a slow machine, and so can hide a slowdown that signals cause. `test_a_thawed_semop_fails` lets EINTR come up to 30 s late. No test that uses `LocalCluster` meets the first balancing of shards any more, and `PairedCluster` starts again after an uneven layout.
- **As strict:** the wait for a drain in `cli.waiting_stops`. The rest were only read.

Under heavy overload, with ten or more runnable threads on each core, starved nodes are expelled and these fail: `memory.postgres`, `patterns_in_bad_weather`, `a_node_crashes_while_heads_move`, the short cuts of `clients.ends`, and some cases of `memory.pinned`, `memory.page_heads` and `clients.pins`. We changed none of their limits.
