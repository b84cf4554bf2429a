# `mlockall` counts each writable attachment twice

Found by a model tester, in [the lasting view](futex-wait-loses-page.md#a-lasting-view). With `ulimit -l` at 8 MB, an ordinary user's dynamic program attached 3 MB, and then `mlockall(MCL_CURRENT | MCL_FUTURE)` failed. It succeeds on Linux and in 0.5.0, and here too if it comes before `shmat`.

**Cause.** The kernel compares the whole virtual size with the limit, and the view is part of that.

**Open.** [Views of one page](futex-wait-loses-page.md#a-view-of-one-page) were meant to end this too. They can replace a whole view, except in a thread with its own seccomp filter, where the test shows that the page is at risk again. None of these was built:

| Idea | Why not |
|---|---|
| Leave the whole view out of a process that fits `ulimit -l` | That trades a plain error for lost pages in sandboxed programs that never call `mlockall`. |
| Have the agent raise the limit | That takes `CAP_SYS_RESOURCE`, and lets the user lock more than was allowed. |
| Unmap whole views when `mlockall` gives ENOMEM, and call it again | This should work, since a restarted wait that gets EFAULT looks for a view again. But it takes a new wrapper for a call outside System V, and such wrappers have caused more bugs than they ended. |

**Test.** `test_mlockall_counts_an_attachment_once` in `clients.idle_waits`.
