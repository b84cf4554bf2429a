# A forked child's memory was booked to another process

Found by the model tester `clients`.

## How it showed
Two threads forked at about the same time, and one child ran another program. `shm_lpid` then named that program for the other child's detaches, 23 times in 4,549. The child's `msgsnd` saved only its own process's pages, so it
saved none, and a crash lost them.

## Cause
A fork event has no pid. The agent paired the parent's one unnamed address space with the last child of the thread that had just forked, and never checked that this child had that memory.

## Fix
The BPF probe gives the kernel's identity of a userfaultfd's address space and of a process's, and a space is bound to a process only if they are equal. That also covers the other way in, a debugger's fault in a child that has not run yet.
The parent's new child is now found among any number of unnamed spaces.

## Test and cost
The mode `fork-beside-exec` of `test_mappings.py` in `memory` forces the order. Eight threads that forked at random did not meet it in 1,200 forks. Each fork makes two more BPF iterators.
