# One post to thousands of wide semops hung an agent

Found by the model tester of guards. 3,500 threads slept in a `semop` of 500 operations each. After one post an agent was still spinning nine
minutes later.

## Cause
One step made every offer, and took so long that nodes were suspected. Each lapse then took back all later offers and made them again. A
freeze did the same for each decline, and a thaw woke the whole set once for each sleeper.

## Fix
A step offers about 4,096 operations at most, or 32 after a lapse. The waking goes on when those are settled, and no call runs on the set
meanwhile, so the order is still Linux's. One decline pauses all of a node's sleepers on the object, and one command resumes them.

## Tests
`crowd_test.cpp` counts notices for wide sleepers, a freeze and thaw, and a crowd of dead sleepers.

## Cost
A round trip for each 4,096 operations woken.
