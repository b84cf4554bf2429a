# A review of the fixes for chance failures before 0.8.0

A model tester that wrote none of these fixes read each one. "Its author's mutation" was not run again. No limit, timing, workload or seed changed in `tests/faults`.

## Looser than before

None of these was tightened again, since the old forms failed by chance.

| Commit | Test | Verdict |
|---|---|---|
| 601699d9 | `known.late_answers`, with a wrong clock | Calls are 250 ms apart, in place of 20. That is the bound which `lineup.cpp` states, so the old gap asked for more than the code gives. The reference did not say that a clock which is far off costs a call its time on the way, and now does. |
| b22664cc | `scatter-alone` in `counts.programs` | Its limit is 2.2 times its usual misses, in place of 1.5. Its author's mutation shows a lost silence far more clearly, but a doubling would now pass. |
| 7dcaf0fb | five cases of `cli.profile` | They wait for a window with a shared page, which is part of the outcome, and the empty windows were not explained. A profile that never finds false sharing still fails. |
| 7dcaf0fb | `no_save` in `cli.leaving` | The old count was chance, but the part no longer has strict pages, and its cut avoids one hang that was not explained. An agent that overlooks its unsaved pages still fails. |
| f6fab7b3 | `cli.frozen_disk` | The scene now avoids a real fault, which is listed as `hung-file-server-stops-voter`. That issue's test passes whether or not the fault shows. |
| 4780a05a, 6a5747ef | conformance, and `clients.old_libc` | Only limits on time changed. A hang or a wrong answer still fails, but a case may now take 120 s where it had 20. |
| eea8ec95 | `memory.sparing`, `counts.programs` | A failed run is repeated only if an agent logged late hooks, which no count affects. With late hooks, the cases that expect a silence to end pass without having had one. |

## As strict

| Commit | Test | Verdict |
|---|---|---|
| fb4b999d | the tests that move clocks, among them `faults.stalls` | The old write could leave an empty file. The jumps and assertions are the same. |
| 44c962b8 | `killed_from_outside` in `clients.held_calls` | A failed round is repeated only if the council logged a suspicion, as in its siblings. |
| 44c962b8 | the calls on their way, in `clients.ends` | The call is now certain to be on its way when the cut's time starts. |
| 44c962b8 | `clients.exits` | It repeats its preparation, before the act that it judges. |
| 44c962b8 | `timed_caller.c`, the look at `wchan`, and the limit of `long-clock` | No assertion changed. |
| df730ebb | `spread.habits` | Linux tore the later lines too. Python still compares the name of every line. |
| 601699d9, 34b1e63f | `ticker.c` | Linux killed the old program too. The way `writing` keeps the write that showed a real fault. |
| 601699d9 | `known.late_answers`, with right clocks | Stricter: no gap at all. |
| 1044d867 | `memory.guards` | It fails if the line lacks its words. |
| 5459d976 | `memory.turns` | It asks for 24 turns in order, in place of 60. Its author's mutations reached 4. |
| eea8ec95 | `unit.pager` | Another thread detaches, so the test must wait. |
| 7dcaf0fb, 014f7167 | `LoneNode` | The start's own time decides the repeat, before any test has acted. |
| 17434854, 78b01eac | two new expected failures | Each adds a known issue, and replaces no test. |

## The product

| Commit | Verdict |
|---|---|
| 34b1e63f | Wrong: its wait [sent a tick to another thread](one-shot-guard-sends-tick-elsewhere.md), as an older wait did. Both are fixed. |
| eea8ec95 | No fault found by reading. The threads share only what they own a part of, and no silence begins without all the hooks. The loop can still wait for the kernel [as its node ends serving](chance-failures-others.md#left). |
| f5af3545 | No fault found. Its scenario had no planted bug yet, but fails 10 seeds of 10 under the old rule. Without the bound on lateness, `evenly-slow-cluster-relieves-nobody` fails 16 of 100. `busy-node-keeps-its-shards` passes 40 of 40 without the bound on work. |
| before f5af3545 too | With every agent stalled for the same 5 to 45% of each period, 15 seeds of 300 relieved a healthy node, under either rule. That moves shards for nothing, and was not traced. |
| 601699d9 | No fault found by reading. A tick merges only with one whose handler has not started. |
| 01f520e9, dd576015 | No fault found by reading. |
| c49b6b18 | It only moves code. |

## Older changes

| Change | Verdict |
|---|---|
| the limits of five conformance cases | Their bodies and assertions are the same, and none claims a speed. No mutation was run. |
| the refusal of a device beside both attachments | Both linkings fail under each of four mutations: no look at an attach, none at an open, `/dev/userfaultfd` counted as a driver, and two segments counted as one. |
| `helpers_of` in `spread.fork_faults` | It overlooks only processes that have gone. An agent that keeps its template fails the case that was tried. |
