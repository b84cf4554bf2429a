# A node that only waited on a futex took the page with it

**Found by** the model tester `leads`, from a limit that the manual of 0.4.0 stated.

**How it showed.** Processes on one node only made timed `FUTEX_WAIT` calls on words that another node had written. Their node crashed, and 14 of 16 such pages were lost.

**Cause.** The kernel finds a shared futex by faulting to write its page. That fault looks like any store, and once the page is mapped writable nothing shows whether a store follows.

**Fix.** The kernel settles for reading where a mapping cannot be written. So the shim makes waits and wakes through a read-only mapping of the one page, with a descriptor from the pager. The pager does not guard that
mapping, which shows zeros while the page is elsewhere, so a wait [also compares the word in the attachment](futex-wait-sees-zeros.md). It carries the word's
real address in an unused argument, so [the futex watch](futexes-across-nodes.md) finds the sleeper as before. The mapping brought two more bugs: [its address, and its descriptor](futex-view-takes-address.md).

**Tests.** `test_futex_calls_through_libcs_syscall_put_no_page_at_risk` and `test_a_sleeper_through_libcs_syscall_wakes_when_its_word_changes` in `tests/memory/test_sleepers.py`.

**Cost.** Each such call makes an exchange with the agent and maps a page. It no longer takes the page from other nodes.

**Still open.** The shim does not see libc's inline futex calls, though each of those belongs to a lock, condition, barrier or semaphore that writes the same page. A traced program's waits are left to the kernel, since a visit to the
shim takes no signals. So are waits with a bit set, and timed waits in a process with an `SA_RESTART` handler, which `futex_waitv` cannot express. `test_an_inline_futex_wait_puts_no_page_at_risk` is expected to fail.

| Idea | Why not |
|---|---|
| Fail the write fault, so that the kernel tries a read | Only poison fails it, and poison fails the read too. |
| Map the page writable without the right | The thread can store as soon as the call returns. |
| Forbid writes with a protection key during the call | Only the shim's own calls could, and the kernel writes to the thread's memory meanwhile. |
| Give the right back at once | That narrows the window, and doubles the round trips of every real lock. |
| Have the tracer send a static program's wait through a view | The mapping must outlive the visit, and go at a return that the tracer does not stop at. That is a second stop for every sleep; not built. |
| Patch libc's inline calls | Their locks store to the page just before they sleep, so it would be at risk all the same. |
