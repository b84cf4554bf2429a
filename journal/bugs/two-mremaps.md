# Two threads that moved attachments made the agent forget one

Found by the model tester `pages`.

## How it showed
Two threads each moved an attachment with `mremap`. Afterwards one stored a value and sent a message, and the receiver read the value before it. Or the thread spun in a fault for ever. Once, a child that was forked beside
another thread's `shmdt` hung in the same way.

## Cause
The kernel queues a userfaultfd event after it has dropped the address space's lock, and `mremap` queues its UNMAP only once its REMAP has been read. So one thread's events can be overtaken by another's. The agent applied each as it came.
A late UNMAP deleted the mapping that had since moved to that address, and its pages were never protected again. A late REMAP could take the wrong segment with it, and a late FORK gave the child a layout from after its birth.

## Fix
Events are collected until the kernel's count of changes under way is zero, and the space refuses requests meanwhile, as the kernel does. Then every REMAP takes its source from the layout as it was, the UNMAPs are applied, the moved mappings
are added, and a survey removes any that are gone. A child starts from the old layout, is offered the moves, and keeps what a survey finds in it.

Two simpler plans were dropped on paper. Holding back a REMAP whose target looks occupied misses a `munmap` of a wider range. A lock in the shim would have to be held across `fork`, and could deadlock with a program's own `pthread_atfork` handlers.

## Tests and cost
`test_mappings.py` in `memory` moves, detaches and forks from several threads, on the bare kernel too. `Layout.TwoThreadsEventsMayComeInAnyOrder` and the two cases after it try the orders.
A fault that comes during another thread's change now sleeps until that ends, where it used to spin. A change that bypasses the shim is counted up to 0.5 ms later.
