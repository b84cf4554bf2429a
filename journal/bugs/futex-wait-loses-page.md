# A node that only waited on a futex took the page with it

**Found by** the model tester `leads`, from a limit that the manual of 0.4.0 stated.

**How it showed.** Processes on one node only made timed `FUTEX_WAIT` calls on words that another node had written. Their node crashed, and 14 of 16 such pages were lost.

**Cause.** The kernel finds a shared futex by faulting to write its page. That fault looks like any store, and once the page is mapped writable nothing shows whether a store follows.

**Fix.** The kernel settles for reading where a mapping cannot be written. So the shim makes waits and wakes through a read-only mapping of the one page, with a descriptor from the pager. The pager does not guard that
mapping, which shows zeros while the page is elsewhere, so a wait [also compares the word in the attachment](futex-wait-sees-zeros.md). It carries the word's
real address in an unused argument, so [the futex watch](../decisions/futexes-across-nodes.md) finds the sleeper as before. The mapping brought two more bugs: [its address, and its descriptor](futex-view-takes-address.md).

A static program's waits, and an executable's inline ones, now do the same in a visit to the shim. A visit runs no handler, so the tracer makes the sleep itself: it puts the program's mask in place as the call starts, and takes it away at the stop after the call,
before any signal is delivered. The shim then ends the wait as the kernel would have.

`futex_waitv` has no bit set, and `SA_RESTART` restarts it even with a time-out. Those waits read the word in the attachment, and then sleep in `FUTEX_WAIT_BITSET` on the view alone. If the page leaves in between, or during a stop, a wait for 0 sleeps on zeros
until the futex watch wakes it, and returns 0 where Linux could give EAGAIN.

An untimed wait for 0 with a bit set was at first left to the kernel beside an `SA_RESTART` handler, since the restart would compare the view's zeros. It now uses the view too. If every handler restarts calls, the shim gives the kernel a time-out that never comes,
so that a handler ends the sleep, and then starts the wait again itself. If some handlers restart and some do not, only the kernel knows which one ran, so the kernel restarts it. A word that changed during that handler can then give 0 in place of EAGAIN, as above.

**Tests.** `test_waits_for_bits_put_no_page_at_risk`, `test_futex_calls_put_no_page_at_risk`, `test_a_sleeper_wakes_when_its_word_changes` and `test_an_inline_futex_wait_puts_no_page_at_risk` in `tests/memory/test_sleepers.py`. The tests of signals there run both ways.
`test_a_wait_beside_a_restarting_handler_puts_no_page_at_risk` and the one for both kinds of handler failed before that last step.

**Cost.** Each such call makes an exchange with the agent and maps a page. It no longer takes the page from other nodes. A traced wait also stops four times, and a dynamic program that makes one is traced from then on.

**Still open.** The shim does not see the shared libc's inline futex calls, though each of those belongs to a lock, condition, barrier or semaphore that writes the same page. Also left to the kernel are waits under a debugger, in a chroot without the agent's folder or in a traced program with its own seccomp filter.
A read-only view takes system calls that the program did not make, and in those three nobody can make them: a debugger keeps the tracer out, the chroot has no way to the segment's descriptor, and the filter may kill for any call.
`test_an_inline_wait_in_a_sandbox_puts_no_page_at_risk` is expected to fail.

| Idea | Why not |
|---|---|
| Fail the write fault, so that the kernel tries a read | Only poison fails it, and poison fails the read too. |
| Map the page writable without the right | The thread can store as soon as the call returns. |
| Forbid writes with a protection key during the call | Only the shim's own calls could, and the kernel writes to the thread's memory meanwhile. |
| Give the right back at once | That narrows the window, and doubles the round trips of every real lock. |
| Have the shim unblock signals for its sleep in a visit | One that comes just before the call is held back by the tracer, and the sleep never ends. |
| Patch libc's inline calls | Their locks store to the page just before they sleep, so it would be at risk all the same. |
| Suspend the program's filter during a visit | The program can write to the shim's stack, and so leave its sandbox. |
| Duplicate the attachment with `mremap`, which needs no descriptor | The copy is guarded, and is counted as an attachment. See [the table there](futex-wait-sees-zeros.md). |
