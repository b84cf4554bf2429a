# A futex wait for 0 slept on a word that was not 0

The shim no longer maps a page or holds signals back for each futex wait. Waits now use [a lasting view](futex-wait-loses-page.md#a-lasting-view), and the kernel deals with their signals.

**Found by** a model tester of [the fix that waits through a read-only view](futex-wait-loses-page.md). It was never released.

**How it showed.** A wait for 0 slept although another node had stored something else. It timed out, or returned 0 when the futex watch found it, where Linux gives EAGAIN.

**Cause.** The kernel compared the word in the view, which the pager does not guard and which shows zeros while the page is elsewhere. The page could leave just before the call, or before the kernel restarted it after a signal.

**Fix.** The shim sleeps in `futex_waitv` on two words: the view's, which puts it in the shared queue, and the attachment's as a *private* futex. The kernel only reads a private futex, through the guarded mapping, and compares
both again at each restart. A relative time-out becomes a deadline once, so a retry no longer begins it again.

**Tests.** `test_a_wait_for_zero_does_not_sleep_on_a_word_that_is_elsewhere` and `test_any_handler_ends_a_timed_wait` in `tests/memory/test_sleepers.py`, each also on the bare kernel.

**Cost.** `futex_waitv` has no bit set, and `SA_RESTART` restarts it even with a time-out. Those waits [mostly sleep on the view alone](futex-wait-loses-page.md). A timed wait reads 64 signal actions to find out.
A handler that is installed during the wait, or one for a fault's signal, restarts it. A private wake at the same address wakes it too.

| Idea | Why not |
|---|---|
| Read the word before the call | It narrows the window, and does nothing for a restart. |
| Use the view only for other values than 0 | Sound, but most waits are for 0. |
| Guard the view as an attachment that is not counted | Each call would unmap a guarded range, during which the kernel refuses to protect the process's pages. |
