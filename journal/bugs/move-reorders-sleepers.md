# Calls that blocked during a move lost their order if a clock was wrong

We found this by reading `core/replication/lineup`. It is fixed for wrong clocks.

**Cause.** A new head waits up to 250 ms for the open commands, and sorted them by their nodes' wall clocks. A node whose clock was ahead went behind calls that began after its own. Nothing was lost.

**Fix.** A command that is sent again also carries its age by its node's steady clock. That leaves out its time on the way, which the two wall clocks can add. The head believes them only if they add between 0 and 250 ms.

Ages alone would be simpler. But in a cluster with good clocks they would put the delays of a failover in place of a much smaller error.

**Tests.** `test_receivers_keep_their_order_in_a_failover_though_a_clock_is_wrong`, and the scenario `sleepers-keep-their-order-across-a-failover`, which catches the planted bug `lineup-trusts-wall-clocks`.

**Cost.** One more number in each command that is sent again.

## What is left

A node that hears of the move over 250 ms late goes behind the others, and a clock that is behind by less than that gains as much. To wait for every node would make each failover as slow as its slowest one.
This is [a difference that Linux allows](../decisions/refuting-known-issues.md): no call or count can show such a sleeper asleep until the move is over.
