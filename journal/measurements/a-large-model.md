# A model of 16 GB on 8 nodes

Sites now buy few large machines, and no segment of over 4 GB had been run. `bench/model` loads one from a node, reads it with two processes on each reading node, rewrites it one and a half times in a process that then exits in mid-sweep, crashes a node, reads it again and removes it. Each read checks every page.

These are single runs, with all 8 agents and the programs on 4 cores of a busy guest. That guest gives free memory back to its host, so a page's first touch costs 3 to 13 µs, and the load's time mostly shows that. Trust only what grows.

| Seconds for a GB | 2 GB | 16 GB | 16 GB, 4 reading nodes, caches of 4 GB |
|---|---|---|---|
| load | 3.5 | 4.6, 4.1 | 2.1 |
| read | 2.2 | 1.6, 1.6 | 3.5 |
| rewrite, 1.5 times | 3.8 | hung; 4.2 | 7.6 |
| read after the crash | 1.4 | 1.3 | 3.9 |
| remove, until the agents have freed it | 0.7 | 0.2 | 0.4 |

Repair ended 3.2, 3.6 and 4.1 s after the crash, of which the lease is 3. The agents held 33 GB for the two copies, and 1 GB afterwards. No node but the victim was suspected, and no page was wrong.

## What broke or grew
| Finding | Cause | Change |
|---|---|---|
| The first rewrite hung at 13.4 GB. | [A late call was never made.](../bugs/late-call-never-made.md) | Fixed before the other runs. |
| The rewriter's exit was held for over 2 s, and `keyspan run` blamed a silent node. | Its second pass counted as coming back to saved pages, which stops the saves behind a sweep. Only the quiet timer was left, which takes two checksums of each page. | A pass of over 2 GB no longer counts, since its pages would go quiet anyway. The third run had this, and no such message. |
| With small caches, about half of all the loops' time in the rewrite went to restarts. | Evicted pages counted as lost, so the process kept [restarting for a silence](../decisions/sparing-neighbours.md). Each restart visited every extent that it had written. | A sweep is not restarted, and a restart's price includes its extents. |
| Every release of the key space waited while a node dropped a detached model. This was found by reading. | Each extent's drop was a write-back, and releases wait for those. | All but 16 are dropped in the background, four at a time. `Sparing.AReleaseDoesNotWaitUntilADetachedModelIsDropped` tests it. |

## Tried and left
Faults on fresh blocks were 40% of the agents' time in the load. In a probe, a fresh page cost 2.5 to 2.8 µs, 1.9 to 2.4 after `MADV_POPULATE_WRITE`, and 0.4 to 13 with huge pages. The first is too little, and the second depends on the host, as [it did before](cost-of-a-save.md).

All 8 nodes did not read the whole model at once, and none crashed during a rewrite. The run with small caches was not repeated after the change to restarts.
