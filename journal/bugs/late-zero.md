# A wait for zero saw a zero that was gone before it began

Inquiries [have been deleted](../decisions/three-hops.md). A set waits only for suspected nodes, a fork waits to be counted, and a segment asks only for a recount.

Found by the model tester of calls. A lock's holder died during a short cut, with another process asleep for the lock. A third saw the death and
then waited for zero. The undo arrived last, and the wait returned 0, though on Linux the sleeper had held the lock since the death.

## Cause
A call that would sleep asked no witness, since the undo would wake it. That is wrong if the undo passes through a state that serves it.

## Fix
A call asks before it sleeps if there can be such a state: it waits for zero beside sleepers that change the value, the holders' adjustments
have both signs, or a counted sleeper is ahead of it. Those calls take a round trip more to fall asleep.

## Tests
`Suspects.AWaitForZeroThatFollowsAnEndMissesTheZeroThatItPassedThrough` and `Suspects.ATakeThatFollowsTwoEndsMissesTheUnitBetweenThem`.
