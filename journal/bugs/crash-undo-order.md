# A crashed machine's undo came after that of a later exit

Inquiries [have been deleted](../decisions/three-hops.md). A set waits only for suspected nodes, a fork waits to be counted, and a segment asks only for a recount.

Found by the model tester of calls. A producer posted and a consumer took, both with SEM_UNDO. The consumer's node crashed, and 1.5 s later the
producer exited. Its undo was clamped at zero, the crashed node's followed at the lease's end, and the value stayed 1.

## Cause
An exit's undo was applied at once, even where another holder's end could change what it did.

## Fix
Such an undo waits until those holders' nodes have answered. One that is expelled instead has its undo go first. Waiting only for suspects
would miss a crash of the last 250 ms. A call on a set is also heard again as often as ends overtake it, where it used to go ahead after six.

## Tests
`Witnesses.ACrashedHoldersUndoGoesBeforeThatOfALaterExit` and `Witnesses.ACallOnASetIsHeardAsOftenAsEndsOvertakeIt`.

## Cost
The set waits a round trip at such an exit, or for the lease if one of those holders has crashed. A lock's undo never waits.

## What is left
- Two ends that are both reported are applied as they arrive. Nothing but a common clock could order them.
- A node that was only cut off counts as having ended first, though its programs ran on until its lease was over.
- The limit of six hearings on segments went later: see [six-hearings](six-hearings.md).
