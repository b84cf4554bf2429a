# Calls and functions that the tracer cannot find

## Problem
Two silent differences came from code that [the inspection](inline-calls.md) does not recognise:

1. A `syscall` instruction inside another instruction, on an executable stack, or written through `/proc/self/mem`. A
   split made there was missing from `shm_nattch`, and a `FUTEX_WAKE` reached only its own node.
2. An unknown `pthread_mutexattr_setrobust` in a static program. Those who only try such a mutex can get EBUSY for ever.

The split is now counted and the mutex earns a message (57abbde). **The wake is still silent.** Of the 24 cases in
`tests/clients/test_hidden.py`, 23 failed before; the other checks that an ordinary program gets no message.

## The split
Only `IPC_STAT` shows the count, and the home already asks each holder's node before it answers. The pager could already
measure a space without knowing what changed it. So the question now sets that off for every space of the node. The new
counts reach the shard ahead of the answer. A space in the middle of a `fork` or `munmap` cannot be measured, so the
answer waits for it, for at most 100 ms.

Median and range of five alternating runs, each the median of 301 calls, at a load average of about 80 on 32 cores:

| Microseconds for `IPC_STAT` | Before | After |
|---|---|---|
| 1 process attached | 175 (130–256) | 127 (106–242) |
| 32 on one node | 143 (133–438) | 365 (279–409) |

The first row is noise. The second is the price, which a `shmat` on another node shares, since it asks the same question.
A question that named the segment, and said whether the count is wanted, would avoid most of it.

## The wake
The wake must be told from libc's, which may never wait in the filter. None of these was put into the product.

| Option | Verdict |
|---|---|
| BPF on the raw tracepoint `sys_enter` | Sees every call and its address. But a trial program that returned at once took `getpid` from 208–221 ns to 389–399 ns (three rounds, best of 20 each). Every process on the machine would pay that. It also cannot hold the thread, so the count that the call returns stays wrong, and a message can come after the exit. |
| BPF on the kernel's `futex_wake` | Only wakes would pay, and the message would be as late. It needs the function tracer, whose list of functions the test machine refuses to show even to root. Not tried. This is the one to try next. |
| Segments in a known range, and a filter on the address | libc's wakes have the same arguments. |
| A filter on the addresses of stacks | Covers the first thread's only, and without address randomisation libc is there too. |
| Catch the page fault | A shared wake pins its page for writing, so it should fault to the pager while another node's sleeper keeps a copy. But not just after a store to that page, which is the usual order, and write faults would have to read `/proc`. |
| Wake every sleeper now and then | futex(2) allows it, and a lost wake would become a late one. But programs that hide nothing would get wake-ups that Linux does not give them in practice. |

## The robust mutex
| Option | Verdict |
|---|---|
| Warn any program with a robust list and no known `setrobust` | glibc registers a list for every thread, and most static programs do not link that function at all. Nearly all would be warned. |
| Walk the list at a ptrace exit stop | Names a real mutex. But it says nothing if the owner's machine dies, can miss a thread that is killed during another stop, and makes each death wait for the tracer. |
| **Warn a program that has a list and could make such a mutex** | Chosen. |

`set_robust_list` now goes to the tracer, and the list's offset to the futex word names the libc. Go registers none. musl
is quiet, since it asks the kernel before it makes a robust mutex, and is refused then. Any other layout than glibc's earns the message.

With glibc's layout it takes code that masks bit 30 within 96 bytes of loading EINVAL, and no known `setrobust`. That matched
all 48 builds of two forms of the function, by GCC and Clang at six levels for two processors. It matched 2 of the 609
executables in `/usr/bin`, which would get a needless message if they were static and used a segment. It is still a pattern:
glibc's layout with a hand-written `setrobust` could pass it.

A wrong guess: the mask's four bytes alone looked rare enough. Debian's static glibc has them across two instructions, near
a 22, and the test of an ordinary program failed. The byte before must now belong to an `and` or a `mov`.

## A survey beside a move
Surveys at every count made an old race common: `segments.moved_by_mremap` hung in 12 of 80 runs. A probe that has
waited for the lock of a `mremap` gives ENOENT, not EAGAIN, so the survey dropped the mapping. The move's event then
found nothing to move, and the thread faulted for ever. A failed probe now counts only if the space is still not
changing afterwards. That gave no hang in 180 runs. `segments.moved_while_others_count` failed within 0.1 s before it.
