# A cut-off node's unlock returned 0

Known since [unlock permits](../decisions/unlock-permits.md) were added, and listed by the model that compiled the known bugs. A process that held a plain
SEM_UNDO lock could give it back without waiting for the home. On a node that had been cut off the call still returned 0, though a minority's
calls are promised to block or fail. A virtual machine that was suspended with its clock could likewise unlock a lock that had passed on.

## Fix
A node cannot know that it has just been cut off, so no condition on a permit helps. Permits are gone, with their recalls, and every unlock
waits for the home.

## Test
The simulator's scenario `cut-off-unlock-never-returns`. The scenario that it replaces required that this very unlock return 0.

## Cost
An uncontended lock and its unlock take 6 hops in the simulator, where they took 3. A contended lock's hand-over still takes 3.
