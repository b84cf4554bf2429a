# The shim's brief mappings took addresses that the program had freed

The shim no longer maps a page or holds signals back for each futex wait. Waits now use [a lasting view](futex-wait-loses-page.md#a-lasting-view), and the kernel deals with their signals.

**Found by** a model tester of [the futex view](futex-wait-loses-page.md) and of [the copy for pipes](release-beside-pipe.md). Neither was released.

**How it showed.** A program finds room with `mmap` and `munmap`, and then attaches a segment there. If another thread slept in a futex call or `vmsplice` meanwhile, the place was taken.

**Cause.** The kernel chose the address of the view, and of the copy.

**Fix.** All the shim's mappings go through `map_own`, in an area of its own. Brief ones now go round that area, so it steps over those that last.

**The descriptor too** (`dup2-lost-beside-futex`, found by the model tester `t-clients`). The view let other threads' `dup2` go on while it still had the segment's descriptor, and then closed the program's file: one `dup2` in a hundred.
It now keeps them waiting until the close.

**Tests.** `test_a_blocked_call_takes_no_address_that_the_program_has_freed` in `tests/memory/test_sleepers.py`, and `test_dup2_beside_other_threads_calls`, whose callers now wake a futex.

**Cost.** None.
