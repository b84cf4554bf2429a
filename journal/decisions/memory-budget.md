# One memory budget for each agent

## The problem
In 0.3.0 only the page cache had a cap. With five agents in cgroups of 768 MB:

| Case | 0.3.0 | Now |
|---|---|---|
| 88% full, one node crashes | two survivors killed within a second (none at 80%) | filling stops at 872 MB of pages; the repair peaks at 531 MB a node |
| one user fills segments from every node | four agents killed in 3 s | that user gets SIGBUS |
| sets of 32,000 semaphores | all five killed in 7 s | ENOMEM after 4,750 |
| queues of 1 MB | three killed in 36 s | ENOMEM after 852 |
| RLIMIT_DATA 128 MB above what is mapped | three aborted in 2 s | that user gets SIGBUS |

## Who says no
Copies of a shard must agree, and a page that a program has written must be saved. So memory is admitted before use,
by an input that all copies share. These were reasoned, and only the last was built:

| Option | Why not |
|---|---|
| default `shmall` from the members' memory | it counts sizes, so sparse segments would fail; it misses messages and undo lists |
| a fixed quota for each shard | 350 MB over 1,229 copies is less than one extent each |
| a census, as for ids | a round trip to one shard for each new extent |
| limits in the council's map | changes the log's format, and is far too slow for a fill at 300 MB/s |
| **the head writes into each step whom it rations** | two bytes a step; other members tell their heads when that changes |

A page is charged from its first write request until it is cleared, zeros included, so a program that pre-faults its
segment is never refused later. Unused write-ahead is refunded. Every object is charged to its creator.

A user is rationed once it holds eight times what is still free: the dynamic threshold of shared-buffer switches. It
needs no quota and no list of users, gives a lone user 8/9, and always stops the largest first.

## The division
Buffers get 64 MB and an eighth; the cache at least a sixteenth, and whatever shards do not use. Of the rest, repairs
may fill 15/16. Users may fill 15/16 of that, less the largest failure domain's part. The last 1/16 is for small users.

The first version kept (N-1)/N of the *live* nodes' room. Reading it showed the fault: after a crash a job at 90% of its
limit would get SIGBUS, though the room had been kept for just that. A node's limit now follows its share of the shards.

Charges are estimates, so the agent also reads its resident heap every 10 ms. The cache yields to that at once, and
admission does when it exceeds the charges by the buffers' share. The estimates held: cgroup peaks were 351 MB for 350
charged (sets), 347 for 344 (undo) and 363 for 350 (queues). The worst case was all nodes rewriting a full cache:
742 MB of 768 with half of the buffers' share kept free, and 711 MB with the three quarters that is kept now.

## Repairs
A source asks for room before it seals a shard of over 64 KB, so a drain or rebalance that cannot fit stalls nobody.
The first version only waited for room. Adding a node then did not help within 60 s, since the council never changes a
move whose members are alive. So a full node now tells the council, which tries a node that has not refused.
A shard that lacks a copy still confirms nothing. Frees go on past such shards, or nobody could make room.

## When the kernel refuses
Under strict overcommit other programs can take everything, and no budget helps. Catching `bad_alloc` in a state machine
would make copies differ. Instead the agent keeps 128 to 512 MB mapped and untouched. A failed allocation unmaps some and
tries again, and the budget shrinks to what is in use. This was tested with RLIMIT_DATA, which does not cover memfds.
Another process can still take what was just unmapped; if it takes the whole reserve, the agent ends as in a crash.

The test hides that rlimit from the agents. They read their limits once a second, and a fill takes 0.3 s: when the reading
came first, the budget stopped the hogs and nothing was logged. That was first blamed on changes to the page code, but a
pause after setting the limit gave the same result without them. It also showed that the reserve did not shrink with the
limit, so its surplus absorbed refusals unreported. Now it does shrink.

With refusals that last, an agent ended in 3 of 62 fills on a busy machine. It had started a thread, and the refusal of
a stack never reaches the new-handler. The 16 MB left free for such cases can be gone between two readings, so
`start_thread` draws on the reserve itself. Then none ended in 188.

## Left out
Shards are placed evenly, so the smallest machine sets the limit. Agents that share a machine each assume all of it.
Blocked calls are not charged, and show only in the heap reading.

## One unexplained lost page
In one full test run at 9f604e4, `test_a_repair_that_cannot_fit_stops_until_there_is_room[add a node]` got SIGBUS for page 1,792 of a segment that a hog had filled to page 16,896. It was reported as lost, and did not read stale.
The test crashes node 4 as soon as the hogs exit, with no release, and node 3 after the repair. If the segment was node 4's, the page may only have been waiting for a save on a starved machine, which the guarantees allow.
If it was any other's, a saved page was lost, and that is a bug. The output does not say which. The same two crashes lost nothing in 42 more runs, 14 at a time; those did not add the node. The test is unchanged.
