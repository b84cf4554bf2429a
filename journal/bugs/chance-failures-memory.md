# Chance failures among the tests of memory, faults and counts

The tests ran about three at a time on seven cores. A BPF program on a timer froze those cores at random, for a tenth of the time and up to 80 ms at once. Other clusters and compilers ran on the machine meanwhile.
Seven cores are too few for [escorts](../decisions/escorts.md), so the fault tests and `memory.escorts` used an agent that starts them with three workers.

| Test | Before | Cause | After |
|---|---|---|---|
| `memory.save_jobs`, `memory.page_heads`, `faults.a_node_crashes_while_heads_move` | each failed its only run | [a node was expelled as it waited for the kernel](hooks-stall-the-agent.md) | no unplanned expulsion failed a test in over 50 later runs of suites |
| `memory.guards` | failed its only run | It read standard error at once, but another thread writes the line. It now waits. | passed its only run |
| `memory.turns` | ran out of time in a run of all the tests | see below | passed its only run |
| `counts.programs` | `scatter-alone` was over its limit in 9% to 26% of runs, and three in a row fail the test | see below | none of 28 runs was over, but the limit comes from those; the row then passed four times |

## The order of a spin lock

The test waited for 60 turns in a row in a fixed order, and a thread that waits for a core misses its turn. It now waits for 24, and each turn lasts 3 ms in place of 1, so the last holder has longer to join the queue.

| Agent | Cores frozen | The longest run in 1,000 turns of 1 to 4 ms |
|---|---|---|
| as it is | 10% of the time, up to 80 ms | 68 to 135, in five trials |
| as it is | 30%, up to 12 ms | 33 and 64 with turns of 1 ms, and 98 with 3 ms |
| with no forecast, or with no giving way | 10%, up to 80 ms | 2 to 4, in six trials |

With no forecast, the new test still runs out of its 120 s.

## `scatter-alone`

With a tenth of its data it took 358 misses or, now and then, 550, and the limit lay between. The step of 192 suggests that its silence began only at the second try. Skipped hooks were not the cause, since the kernel counted none.
The builds before and after the fix for hooks were over in 4 runs of 45 and 23 of 88. That difference was not explained, and only five of those 23 had late hooks.

With no silence at all it also took 550, so the row could not tell a stall from a lost gain. It now has all its data. Stalls then doubled its misses at worst, and with no silence a run of 2 s had not ended after 180.

No other row was over a limit in two passes. The nearest were `scatter-reporting`, which once met its limit, and `pipeline`, at 96%.
