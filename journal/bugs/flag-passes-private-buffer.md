# A flag in a hot page was seen before the private buffer that it announced

The model that wrote [scripts](../decisions/scripts-for-bursts.md) noted this as a difference. A model tester reproduced it before any release.

## How it showed
A process filled a private buffer between two stores to a hot page. Another node saw the second store and told a neighbour of the process, whose `process_vm_readv` got the old buffer in 35 of 6,853 reads.

## Cause
The agent made a script's private stores only when the shard had answered.

## Fix
A script may change only stack frames that return before its part ends, so it runs on past its last access until they have. Any other private store cuts it short. So does a locked step, since a script cannot fence.
The thread does not need those frames, so a store to them that fails for lack of memory no longer kills it.

Stores that leave their bytes unchanged get no exception. Made late, they could undo a neighbour's `process_vm_writev`.

## Test and cost
`Rehearsing` in `unit.x86`, and `test_a_flag_is_not_sent_ahead_of_the_private_buffer_that_it_announces` in `memory.status_pages`.

`snprintf`, `sprintf` and the string routines still take one visit. An internal write in gfortran had taken one or two. It now takes about 3.2 visits and 0.85 misses.
