# A sleeper on a mutex starved while another node had takers

Found by the model tester `hot`.

## How it showed
Six processes on two nodes shared a process-shared mutex or a POSIX semaphore. One node had every turn, and the other's workers waited for the whole run.

## Cause
libc's `FUTEX_WAKE` wakes a local sleeper, which has the lock within microseconds. The other node wakes its own only if the word differs when it fetches the page again, and it put that off by up to 10 ms.

## Fix
It takes both nodes. The one that waits makes every other fetch, at random, with no delay. The one that has the lock knows an unlock as a write that needs the page from elsewhere, at a word on which its own threads sleep.
After one of those in each 20 ms it holds other threads' write faults on that page for 2 ms, so the lock is still free when the other node looks.

The first version matched the word exactly, and mutexes still waited 3 s: glibc's unlock writes the owner first. With it matching 16 bytes, the longest wait in the tester's 8 s runs was mostly 0.2 to 0.5 s, and once 1.4 s on a busy machine.

## Threads of one process
They share their page tables, so the woken one does not fault and cannot be held back. That is [dealt with separately](threads-keep-a-mutex.md).

## Test and cost
`test_a_mutex_reaches_sleepers` in `memory.turns`. A contended lock whose page other nodes use can be idle for a tenth of the time. A page with an idle sleeper is fetched about twice as often while others write it, and a node that
upgrades read copies now searches for sleepers, as one that loses pages does.

## The waits vary with the machine
The tester's case fails if one wait is over 2 s. It passed in two runs of the whole table of cases and failed in a third, with 2.3 s. In the minutes after that, cf09cf4, 20b88a1 and the newest build all gave longest waits of 1 to 8 s, though every
worker had turns. Our guess is that a host which wakes idle cores slowly makes the other node miss the 2 ms. Nothing was built for it. It is the mild end of `one-thread-keeps-a-mutex`.
