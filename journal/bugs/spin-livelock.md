# A spin lock never reached another node if its holder locked again at once

Found by the model tester `hot`.

## How it showed
A two-rank barrier that polled its count under an inline spin lock finished no round in 25 s. With `for (;;) { lock; work; unlock; }`, one rank had every turn.

## Cause
The holder faults at its unlock. Its remote execution ran the unlock and the next lock in one step, so the page ended as it began, and the parked waiters were never run.

## Fix
While threads are parked on the page, a new execution stops before a store that would put back what it has changed. The waiters run, and the holder comes again and queues behind them.
Stopping before any second store to one place would be simpler, but would cost a critical section with a loop one round trip for each lap.

## Where the page moves
This helps only where threads run at the shard. With `pages.pin = false`, or in a program with several threads, the agent [catches the lock while it is free](threads-keep-a-mutex.md).

## Test and cost
`Parking.AWaiterSeesAnUnlockThatItsHolderTakesBackAtOnce` in `unit.pages`, and `memory.turns`. A thread that takes and frees another lock in a page that has waiters needs two executions, not one.

The tester's script has a control with both ranks on one node, and that once gave a rank no turn in 5 s. The lock is unfair by itself: on the bare kernel a rank had no turn in 3 runs of 14.
