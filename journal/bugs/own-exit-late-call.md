# A dead process's msgrcv took a message that was sent after its end

The claim for a message that is already there [has been deleted](../decisions/three-hops.md), since the kernel now holds each caller.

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
A `msgrcv` that finds its message takes a second round trip, and the message keeps its room meanwhile. [late-semop](late-semop.md) has what that does to a full queue.

## What is left
Posts, takes and sends were left, and are fixed in [late-semop](late-semop.md).
