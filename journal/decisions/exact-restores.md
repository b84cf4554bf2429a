# Restoring lost pages only when a kill could have left the result

## Problem
`keyspan recover restore-pages` put back each lost page's saved copy. Pages are saved one by one, so it could keep a process's later store and undo its earlier ones. No kill leaves that, so a job cannot detect it.
Model testers got wrong images with status 0 in 3 of 20 such recoveries.

## Decision
Each node dates its commands by its own clock. A loan records when its writer last asked for it, and every shard records each incarnation's last *effect* (`core/pages/directory/last_effects`).
A restore is exact if the dead node asked for every lost page after its last effect on any page shard. `core/pages/cache/recovery` has the argument. Otherwise the command changes nothing, says why, and needs `--inexact`.

These are effects: a save with changed pages, a store at a hot page's shard, a zeroing, a hand-back, and a call that overtakes stores. There are three such calls:

- a release that spares pages because they are written again. Its own caller's store may be in them;
- a `msgrcv` or a wait for zero while its node has unsaved stores in its key space. Otherwise a restore could leave several messages taken, and no sign of any. Other processes' stores count too, unless they are silent, since the caller may know of them;
- a `msgrcv` into a segment, which takes the message before it stores it.

Before the first two, the node tells one shard that calls may overtake for the next 500 ms, and renews that after 250. So only the first call after a pause waits a round trip, and a busy node sends four small commands a second.
The third sends the same word as it asks for its buffer's pages, and claims its message only once both have come. If a word has expired by then, the next lasts longer.

| It also refuses | Because |
|---|---|
| a lazy segment | its calls do not wait for all saves |
| pages that a hardware error destroyed | their writer went on |
| after the loss of any page shard, or while one is silent | its record is missing |
| while the writer may return, if it lost pages of another segment too | it would hand those back, with later stores. `keyspan recover forget` ends that. |

A writer can still return in the middle of a restore. So the restore is judged again when it is done, and the command then exits with 1.

These keep the exact case wide. Other key spaces, other nodes and returns of unchanged pages do not count. Nor does a release that spares only a silent process, or a receive while nothing is unsaved.

## Results
A job with two buffers for each tile had one of four worker nodes crash, 20 times for each row. After a refusal we restored anyway, to see what it had prevented.
These runs came before other processes' stores counted for a receive, so a job that receives may now be refused more often.

| Workers on a node | Crashes that lost pages | Exact, and right | Exact, and wrong | Refused, and wrong | Refused, and right |
|---|---|---|---|---|---|
| 6, with a shared counter | 6 | 5 | 0 | 0 | 1 |
| 32 | 18 | 3 | 0 | 5 | 10 |

The simulator rehearses crashes, and compares the saved copies of each exact one with the stores that were made (`sim/restore_audit`). It catches `untraced-store` in 5% of seeds, and `untraced-release` in 1%. The second is too rare for CI's 200 seeds, so it is in `tools/planted_bugs.py` and has a unit test.

## What is not covered
Files, pipes and sockets may be ahead of the restored pages, and the command says so. So may calls that neither release nor receive: a creation, an attach, `IPC_SET` and a segment's removal.

## Other ways
| Way | What stands against it |
|---|---|
| Always need the flag | A lone writer's crash, and a lost status page, can be restored exactly. |
| Judge each process apart | Any process of a node may write a page that the node has, and only the dead node knew who did. It would help most with the 10 needless refusals above. |
| Record calls at the objects' shards | Every call would pay, and a restore would ask 1,024 more shards. |
| Commit a node's saves together | It would make every restore exact, but needs a commit across shards. |

**A wrong guess.** The first record had an entry for each incarnation and key space. A test of what shards keep after a segment is freed showed that it grew with every job. A shard now tells apart only each incarnation's latest key space, in 28 bytes.

**A second wrong guess.** At first only the caller's own stores counted for a receive. A model tester had one process set a flag, and another on its node wait for that flag and then drain a queue. The restore was called exact, and left the queue empty and the flag unset.
A receive into a segment likewise left its message in neither the queue nor the buffer.
Its word was then sent, but not awaited, so a crash within a round trip still did that. The wait costs a round trip only to a receive whose node has its pages already, and has made no such call in half a second.
