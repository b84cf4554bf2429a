# A node that only waited on a futex took the page with it

**Found by** the model tester `leads`, from a limit that the manual of 0.4.0 stated.

**How it showed.** Processes on one node only made timed `FUTEX_WAIT` calls on words that another node had written. Their node crashed, and 14 of 16 such pages were lost.

**Cause.** The kernel finds a shared futex by faulting to write its page. That fault looks like any store, and once the page is mapped writable nothing shows whether a store follows.

## The first fix, which has been replaced
The kernel settles for reading where a mapping cannot be written. So the shim makes waits and wakes through a read-only mapping of the one page, with a descriptor from the pager. The pager does not guard that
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

**What that left.** The shim did not see the shared libc's inline futex calls, though each of those belongs to a lock, condition, barrier or semaphore that writes the same page. Also left to the kernel are waits under a debugger, in a chroot without the agent's folder or in a traced program with its own seccomp filter.
A read-only view takes system calls that the program did not make, and in those three nobody can make them: a debugger keeps the tracer out, the chroot has no way to the segment's descriptor, and the filter may kill for any call.

| Idea | Why not |
|---|---|
| Fail the write fault, so that the kernel tries a read | Only poison fails it, and poison fails the read too. |
| Map the page writable without the right | The thread can store as soon as the call returns. |
| Forbid writes with a protection key during the call | Only the shim's own calls could, and the kernel writes to the thread's memory meanwhile. |
| Give the right back at once | That narrows the window, and doubles the round trips of every real lock. |
| Have the shim unblock signals for its sleep in a visit | One that comes just before the call is held back by the tracer, and the sleep never ends. |
| Patch libc's inline calls | Their locks store to the page just before they sleep, so it would be at risk all the same. This was wrong; see below. |
| Suspend the program's filter during a visit | The program can write to the shim's stack, and so leave its sandbox. |
| Duplicate the attachment with `mremap`, which needs no descriptor | The copy is guarded, and is counted as an attachment. See [the table there](futex-wait-sees-zeros.md). |

## A lasting view
libc stores before it sleeps, but the kernel restarts a wait after a handler, a stop or a freeze, and then faults to write with no store. A plain dynamic program, 2 s into `sem_wait` beside a timer, lost another node's released page in 3 crashes of 3.

The rule is now that **every wait in a segment is made on a read-only mapping**, so a restart is too.

- `shmat` maps a *view* beside each writable attachment. The pager guards it like a `SHM_RDONLY` attachment, so it never shows zeros, but does not count it. It is unmapped with its attachment.
- The shim's `syscall` looks the view up in the door's listing, and only exchanges the address.
- The tracer exchanges the address in a traced thread's registers. There is no visit, so a sandbox or chroot makes no difference.
- At the first `shmat`, the tracer leads the shared libc's wait sites to the shim.

The kernel now sleeps, takes signals and restarts as it would have. That deleted the mapping for each call, `futex_waitv` with its tags, the search of signal handlers, and the request for a descriptor. It also ended [full-mask-still-delays](full-mask-still-delays.md).

### Why the pager cannot do it alone
The agent can see that a fault comes from a futex wait, but has no safe answer to it. These were reasoned from how the kernel looks a futex up, and not built.

| Answer to the fault | Why not |
|---|---|
| Fail it, so that the kernel tries a read | Only poison fails it. The read follows at once and fails too, libc aborts on EFAULT, and other threads get SIGBUS. |
| Leave the thread in the fault until the word changes | Only SIGKILL ends that sleep, so there would be no handlers, time-outs or freezes. |
| Map the page writable for an instant | Any thread of the process can store meanwhile, and stopping them restarts their waits. |
| Report libc's shared waits to the tracer | Every `pthread_join` would wait in the filter, and a program with a lock in a segment could not be debugged. |

### Changing libc beside running threads
A jump replaces exactly one instruction, so a thread may be anywhere in the function. That is a long instruction just before the call, or else the `syscall` itself, with a short jump to padding that never runs. Debian's `pthread_barrier_wait` had neither until
padding after `__libc_fatal` was counted; a function is known never to return if another ends by calling it. With no such place, several instructions are replaced, but only in a process with one thread.

**Tests.** `clients.idle_waits` restarts seven kinds of wait by a handler, a stop and a freeze. It runs them dynamic and static, in a chroot, under a filter that allows almost nothing but `futex`, and with glibc 2.17, 2.28, 2.34 and 2.36.

**Cost.** An attachment takes twice the address space. A wait takes one more local fault after its page has moved.

## A view of one page
A view that would take over 1/256 of `ulimit -v` is left out, lest the program run out of memory. So is one of over 64 GB. Batch schedulers often set that limit, so their jobs could still lose pages.

There, the first wait on a page now duplicates that page with `mremap`, into the shim's own area, and makes the copy read-only. That needs no descriptor, so it works in a chroot. The copy inherits the pager's guard, and the pager knows it for a view by its address.
It lasts while the segment is attached. A traced thread visits the shim for it, and the tracer begins the wait as the visit ends, so a signal that came meanwhile still ends the wait. With no memory for the copy or the visit, the wait is made on the word.

None of the other ideas was built:

| Idea | Why not |
|---|---|
| Have the agent raise the limit by the size of the views | A hard limit takes `CAP_SYS_RESOURCE`, which root lacks in many containers and on the test machine. The raised limit would also outlive `exec`. |
| Map the page for each wait | Each `mremap` and `munmap` waits for the pager, and meanwhile the kernel lets it protect none of the process's pages. |
| Use only views of one page | A sandbox may kill for `mremap`, so it needs a view from before its filter. |
| View only the start of the segment | Locks are often there, but not always. |

**Tests.** `test_nor_does_one_with_no_address_space_to_spare`, `test_nor_does_one_in_a_huge_segment`, `test_each_awaited_page_has_one_uncounted_view_until_shmdt` and the crash test in `clients.idle_waits`.

The third test at first made a stale wait and a timed wait on one word, and a static program's timed wait sometimes returned 0. That showed with a whole view too. The futex watch can take a thread that is held in the stale wait for a sleeper whose word has changed, and then wakes everyone on the word.
`futex(2)` allows such a wake, so it stays, as the known issue `futex-wakes-unasked`, and the test uses two words. A stopped thread has the same effect in any program.
Passing over stopped threads was rejected: a frozen or traced sleeper that goes on later must not lose its wake.

**Cost.** These views take at most 4 MB, or 1/256 of the limit, and a traced thread takes 64 KB for its first visit. In a dynamic program, a signal that comes while the page is being mapped has its handler run before the wait, as if it had come just before the call.

## glibc 2.41
From 2.41, glibc makes all cancellable calls from one instruction, whose address its cancellation handler checks. The tracer leaves that alone, and diverts the call that leads there from the futex code. The shim then calls glibc's function with the view's address. `test_nor_does_one_in_a_newer_glibc` runs Debian 13's libc, where `debootstrap` is installed.

## What is left
These waits still take the right to write when they restart.

- No view of one page is made for a thread with its own seccomp filter, in a process with no address space left, or beyond the 1,024th or 1/256 of the limit.
- In a static or musl program, libc stores to its lock again when a handler ends a timed wait, or lacks `SA_RESTART`. So does an old glibc's wait for a length of time, and a condition before 2.21, or one whose next two words are a number other than 0 and then 128, as a semaphore's are.
- A function that has a debugger's breakpoint at the first `shmat` is left alone. So is a site with no room for a jump, in a process that has threads by then.

For static and musl programs, two more ways were read through, and neither was built. Running libc's store at the shard needs the agent to trace a thread that has a tracer already. Restarting the wait in the tracer needs proof that its caller ignores EINTR.
A stripped program has none to give: Rust and hand-made locks make the same call as glibc, and musl cancels a thread through that EINTR. A wrong guess would hang a program with no fault, to spare a page that libc writes on Linux too.

## Three attempts at the rest
Each was later built, run and undone.

| Attempt | The expected failure | What broke |
|---|---|---|
| The tracer restarts a wait that a handler has ended, unless it is for a length of time | The static case passed. | A static program's own `FUTEX_WAIT`, which an alarm should end with EINTR, still slept after 20 handlers. It waited for the value 2 with no time-out, just as glibc's mutex does, so no test of the arguments can tell them apart. |
| The shim makes a view of one page under a program's own filter too | It still failed. | The dynamic program died in its sandbox. |
| `shmat` makes a whole view under any `ulimit -v` | Both cases with a filter passed. | Under a limit of 1 GB, a program with a segment of 400 MB could no longer `malloc` 400 MB. |

**Verdict: tried and failed.** Each breaks a correct program with no fault, to spare a page in a crash.

## A warning
Neither half is fixed. Where a static or musl libc stores to its lock again, the page is written, on Linux too, and the guarantees except it.
A wait with no view does put an unwritten page at risk, so the agent now tells its process once. It sees the wait when it reads the thread's registers for a proof, so that costs nothing, and there is no warning with `pages.prove = false`. A warning is no fix, so that half is still a known issue, with its expected failure.

**Tests.** `test_a_wait_that_can_have_no_view_says_so_once` and `test_a_static_libc_that_begins_again_saves_only_the_pages_that_it_stores_to` in `clients.idle_waits`.
