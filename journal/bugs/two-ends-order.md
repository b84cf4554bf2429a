# Two ends on two nodes can be applied in the wrong order

Inquiries [have been deleted](../decisions/three-hops.md). A set waits only for suspected nodes, a fork waits to be counted, and a segment asks only for a recount.

**Fixed** by [holding each exit](../decisions/held-exits.md) until its undo is committed. The claim below that a SIGKILL cannot be held was wrong. The test is now in `tests/clients/test_exits.py`, and passes.

**Fixed later: fork-sets-last-pid-late.** The holds put an end beside another node's `shmdt` in order, but not one beside a `fork`. The fork's count became [overdue](../decisions/overdue-ends.md) during a cut, and the fork returned.
A process of another node then ended, and the count arrived last and set `shm_lpid`. `test_an_end_after_a_change_on_a_slow_node_sets_the_last_pid` now passes for both.
We first rejected making a fork wait for its count as `shmdt` does, since every fork with a segment then waits during a cut. [It does so now](../decisions/three-hops.md#mappings), and what remains is in `inexact-statistics`.

**Found by** the authors of 0.4.0. One process has posted with SEM_UNDO and another has taken that unit with it. If the taker ends first the
value ends at 0. If the poster does, its undo is clamped and the value ends at 1. The order also shows in GETPID and `shm_lpid`.

**What a cluster can know, and does.** One node's ends keep their order. An end that was seen through Keyspan (`waitpid`, a signal, any call)
is confirmed before the news goes on. An undo whose effect depends on order first asks the other holders' nodes, so an end that had been
noticed by then is not missed, and a crashed node's goes first ([crash-undo-order](crash-undo-order.md)).

**What is left.** Both processes have ended before either node has answered. Take two runs. In one, a watchdog outside Keyspan sees A end
and kills B. In the other it sees B end and kills A. Each agent sees only its own process end, and with suitable delays every packet is the same in
both runs. So the home does the same in both, and is wrong in one.

| way | what stands against it |
|---|---|
| stamp ends with the wall clock | it would be right when the gap exceeds the clocks' error, which Keyspan has no bound for; and a stalled agent stamps late |
| bound each end by the node's last packet from the home | it orders only ends that are a round trip of working network apart, which asking does already |
| hold an exit until its undo is confirmed | a SIGKILL cannot be held; see [ordering-ends](../decisions/ordering-ends.md) |
| send each end's age by its node's monotonic clock | that would narrow a cut to about a round trip, but not to nothing, and a stalled agent still stamps late |

None was built. The home notices when the order could have mattered, and the next caller's agent logs it.

The last pid has two more such pairs: an end and another node's `shmdt` or fork, which have happened before anyone can be asked; and an end and a call on an object that is too busy to [ask](suspects-end-sets-last-pid.md) for the pid alone.

**Test.** `test_two_ends_on_two_nodes_keep_their_order`, which was expected to fail then.

**A gap in the log line.** After [late-semop](late-semop.md), the model in `twin_test.cpp` found 5 runs in 8,000 in which an undo served a counted
sleeper that had stopped, and nobody was told; 6,000 runs before it had found none. The doubt was noted only while the end's confirmation
was owed, which it is not if the undo had to wait. It is now noted for any offer that an undo may have made, and those seeds pass.
