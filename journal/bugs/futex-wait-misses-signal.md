# A futex wait slept on after a handler that should have ended it

The shim no longer maps a page or holds signals back for each futex wait. Waits now use [a lasting view](futex-wait-loses-page.md#a-lasting-view), and the kernel deals with their signals.

**Found by** the model tester `t-clients`, in [the wait through a view](futex-wait-loses-page.md). It was never released.

**How it showed.** An alarm came while `syscall(SYS_futex, FUTEX_WAIT)` fetched its page through a cut. The handler ran, and the wait gave no EINTR.

**Cause.** The shim fetched the page and made its view with handlers unblocked, and nothing noted that one had run.

**Fix.** Handlers are held back until the instruction before the sleep. If one is due then, the wait ends or starts again as the kernel would have it.

**The mapping too** (found by the model tester `b-core`). Each `siglongjmp` out of the sleep left its view mapped, and one out of `vmsplice` or a zero-copy send left its copy. Such mappings are now recorded under their place on the stack, and the next one made there removes the old.
glibc's clean-up list would be exact, but musl leaves it dangling after a jump, and so does `setcontext`.

**Tests.** `test_a_handler_ends_a_wait_whose_page_is_still_being_fetched` and `test_jumps_out_of_a_wait_pile_up_no_mappings` in `memory.sleepers`.

**Cost.** A wait reads the signals' actions once more. One mapping can stay for each place on a stack from which a handler has jumped.
