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

## The pause was too short
The tester's case fails if one wait is over 2 s, and later did so now and then, with 1 to 8 s. A trace of both agents showed why. The 2 ms counted from the unlocker's fault, and it took 1 to 2 ms just to get the page.
The other node then needs a round trip to see the free word, a wake-up, and another round trip to take it: 3 to 4 ms in all on a busy host. The lock crossed only by luck.

The pause now begins at the first write fault that finds the word changed, and holds the unlocker too. One pause in four lasts 8 ms or more, and one in 16 lasts 32 ms. Each is followed by nine times as long a rest.

In three runs of the case the longest waits were 0.4 to 1.0 s, against 1.4 and 3.1 s in two before. `LockTurns` in `unit.pager` has the rules. A test of crossings over links of 1.5 ms was dropped, since only its time told the builds apart: 6 s against 40 s.

A write to such a page can now wait 32 ms. A barrier, a condition variable and a mutex among 12 processes on 4 nodes took as long as before. Nodes that are over about 8 ms apart still get the lock only by luck.
