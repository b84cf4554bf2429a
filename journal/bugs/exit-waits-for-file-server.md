# An exit waits for a file server that waits behind it

This bug is open.

## How it showed

Six tests of pinned pages in a row timed out on a shared cluster. The test before them had ended a job of two processes: a FUSE server, and a threaded program with asynchronous transfers in flight to it.
In a loop on a busy machine, about one such end in 50 to 100 left the node unable to end any process.

## The cause

The kernel's stacks showed a circle of waits.

1. One of the program's threads was held in the write of its accounting record, [the late hold](../decisions/held-exits.md). That holds the node's accounting lock.
2. The agent kept it there until its pages were saved, and one of them was pinned by a transfer.
3. The transfer would end when the server's descriptors closed.
4. The server had been killed, and was waiting for the accounting lock, which comes before that.

The program's first thread was elsewhere: once in the early hold, and once in `exit_aio`. So an early hold of one thread does not keep another from reaching the late hold.

## A wrong guess

I blamed the new rule that an exit waits for a pin while any process stays. The build before that rule hung in the same way, after 52 runs.

## What would fix it

Whichever thread ends last must be caught by the early hold, which takes no lock. That has not been tried. A time-out would let the exit go inexactly, so it is ruled out.

Until then, `test_transfers_that_always_overlap_hold_up_no_release` can still meet the bug, and fail the tests after it.
