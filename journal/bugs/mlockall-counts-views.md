# `mlockall` counts each writable attachment twice

Found by a model tester, in [the lasting view](futex-wait-loses-page.md#a-lasting-view). With `ulimit -l` at 8 MB, an ordinary user's dynamic program attached 3 MB, and then `mlockall(MCL_CURRENT | MCL_FUTURE)` failed. It succeeds on Linux and in 0.5.0, and here too if it comes before `shmat`.

**Cause.** The kernel compares the whole virtual size with the limit, and the view is part of that.

**Open.** Leaving the view out under a low limit would bring lost pages back for most users, since 8 MB is the usual limit. Unmapping views around the call would give EFAULT to a sleeper whose wait restarts just then. Neither was built.

**Test.** `test_mlockall_counts_an_attachment_once` in `clients.idle_waits`.
