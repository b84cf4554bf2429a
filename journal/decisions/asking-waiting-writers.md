# Keeping a page from a dead machine that only waited for it

## Problem
A crash loses each page that the dead node may write. The line for a page that every worker writes holds nearly every node, and a shard granted each request when its turn came.
So a model tester lost a status page in 8 of 10 crashes on 100 nodes, and in 3 of 3 on 30, though the dead node almost never had it.

## Decision
A shard grants a write right only on a recent word from its node (`core/pages/directory/liveness`). The request is the first word. A word ends when another writer has a turn at the pages, or after 50 ms and four of the node's round trips.
The node that is next in line is then asked again, in the step that gives the page to the one before it. The head previews the question, so the answer takes two hops while that turn takes three.
A node that does not answer holds up the line until it is suspected. It is then passed over, and keeps its place.

A request that waits for nobody, or only for a prompt recall, sends nothing more. A crash can still lose the page if the dead node had it or was next, which is about 2 crashes in N.
Patient requests are never asked. They exist only in lazy segments, which may lose what a node expects to write.

| Way | What stands against it |
|---|---|
| Offer the right when its turn comes, and grant it on the claim | Two more hops in each turn of three. Not built. |
| Only an age limit, as for sleepers | A whole line of 100 nodes can pass in 50 ms. The planted bug `unasked-waiter` is this design. |
| Only the rule about turns | The first in line can wait seconds for a stalled holder or a dead reader. This is `lasting-word`. |
| Only pass over suspects | The turn usually comes before the suspicion. |
| Ask in an ordinary notice, with no preview | Three hops, so it would delay each turn of a node in the page's chain, which takes two. It would save one packet. Not built. |

## Cost
Each turn in a line of three or more has one more command and two more small notices. In the simulator ten writers pass a page in 31 hops (`line-for-a-page-costs-no-hop`).
These are writes a second to one page, by one process on each node, on four cores of a busy machine. The two builds ran in turn.

| Nodes | Delay each way | Runs | Before: median (range) | After |
|---|---|---|---|---|
| 4 | none | 6 | 1,123 (846 to 1,340) | 1,173 (613 to 1,675) |
| 12 | none | 6 | 505 (261 to 686) | 637 (488 to 841) |
| 12 | 1 ms | 6 | 149 (130 to 157) | 156 (140 to 177) |
| 4 | 5 ms | 2 | 56 and 65 | 66 and 76 |
| 12 | 5 ms | 2 | 59 and 65 | 62 and 64 |

Earlier pairs of runs, when the machine was busier, were up to half slower after the change on 12 and 30 nodes. So a cost of a tenth or two could hide in this noise where agents are short of cores.
The tester's case on 30 nodes lost no page in three crashes.

## Checks
The simulator rehearses the crash of a waiting node on a copy of the shard, and lets the others run on (`rehearse_crash_in_line`). A check of real crashes alone would have had to allow for any delay of the dead node's last packet.
`dead-waiter-is-passed-over` and `waiter-that-was-passed-over-is-served` are the scenarios.
