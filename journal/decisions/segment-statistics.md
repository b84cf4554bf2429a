# A segment's statistics

## shm_rss
It was 0, because a segment's home does not know where its pages are.

| Option | Verdict |
|---|---|
| Add up the nodes' memfds | Counts a page once for each reader, and misses those that only a shard has. Not built. |
| Count saved pages and present copies | Misses a page of zeros once its reader detaches. Linux never counts too few. Not built. |
| **Each directory marks the pages that it has granted** | Chosen (f727d33). |

It can count too many, since nothing shows whether a page that was read ahead was touched. After stores to the first 1, 10,
100, 1,000 and 10,000 pages of a segment it gave 1, 11, 198, 1,229 and 12,032. A segment that is untouched or wholly touched
is exact. For that reason the differential tester leaves it out.

`SHM_INFO` has the homes name their segments, and asks only the shards that can hold those. Asking every directory for its
total would count a removed segment until its pages were freed. On three nodes, at a load average of 40:

| Objects, of which touched segments | 3,000; 400 | 30,000; 4,000 |
|---|---|---|
| `SHM_INFO`, one run | 6.4 ms | 16.5 ms |
| `ipcs`, three runs | 0.28–0.31 s | 1.8–2.7 s |

The marks broke a rule that nothing is left of a freed segment: a request that arrived after the `Free` made a record that
never emptied. Remembering the last four freed ids, and then one, failed the test of an empty directory's size, and covered
only those. Now a node that gets a grant after its last detach says so, and a record with no other grant goes.

## shm_lpid and shm_atime
The home counts an attach before the program maps it. It used to set both at once, and put them back if the mapping failed.
`statistics.a_failing_attach_never_shows` caught that at its first run.

| Option | Verdict |
|---|---|
| Fetch the size, map, then count | A second round trip in every `shmat`. Not built. |
| Report success afterwards, and not wait | Another node that hears of the `shmat` can overtake the report. Not built. |
| `IPC_STAT` waits for open attaches | A process that is stopped inside `shmat` would block it for ever. Not built. |
| **Report afterwards, and `IPC_STAT` asks the nodes with open attaches** | Chosen (f727d33). |

The agent answers at once. Its session is ordered, so an attach that is still open then had not returned, and counts after
that `IPC_STAT`. A `shmat` sends one more command, and waits for nothing more.
