# A dead process's msgrcv took a message that was sent after its end

Found by the model tester of clients, for `_exit`, `raise` and a static program's `exit`. It was known for kills from outside. A `msgrcv` was on
its way when its process ended. Someone saw that end and sent a message, which reached the home first, and the late call took it.

## Cause
Only a sleeper was asked whether it lived. A receive that found a message took it at once. Delaying the exit covers only the routes that the
shim sees, and only for a second.

## Fix
Every message is offered and claimed, so its receiver is seen alive after it was sent. A claim that a lapse moves to another message holds only
if that message is older than the offer. At first all claims committed in order, and an existing test showed a silent node holding up receives
of other types. A receive that no open offer competes with now commits by itself.

## Tests
`Withdrawal.AReceiveThatArrivesAfterItsThreadsEndTakesNothing`, and `test_a_receive_on_its_way_takes_no_later_message` in
`tests/clients/test_ends.py`.

## Cost
A `msgrcv` that finds its message takes a second round trip, and the message keeps its room meanwhile. In the simulator, at 1.8 ms a round trip,
a full queue of 64 messages caught up at 12,000 a second, and now does at 8,000. At that rate it stayed behind in 2 of 10 seeds, until senders
slept rather than waited behind the offers, and sleepers were offered an eighth of the room rather than a quarter.

## What is left
A post, a send or a `semop` that finds its units can still take effect after its thread's end was seen. To claim those too would make every
call on a semaphore wait a round trip for the one before it.
