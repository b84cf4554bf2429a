# Unlocking without waiting

Unlock permits have since been [deleted](../bugs/cut-off-unlock.md).

## Problem
An uncontended SEM_UNDO lock and its unlock took 3 round trips (*r*), and half of that bought nothing. A call waits so that
its effect survives its machine's crash, but a crash gives a SEM_UNDO lock back anyway.

## What makes it sound
An unlock that has returned and not arrived is like a process's end that has not been reported, with two differences: it
promised 0, and the last pid must be exact. So the home issues a permit only where the unlock equals the undo, and recalls it
before anything that could tell.

| Rule | Without it |
|---|---|
| The take leaves 0, nobody else has an adjustment, and the holder's is exactly what it took | A second holder would have to recall, or the undo would differ from the lost unlock |
| Every sleeper there is a lone take, and none on the set is counted | An end, which cannot wait for a recall, could serve a sleeper from the stale value |
| Any call that names the semaphore recalls first, and so does a `semctl` on the whole set | The unlock returns 0 after `IPC_RMID`, or lands after a later `SETVAL` |
| A lone take does not: it sleeps, and the unlock wakes it | Every contended lock would cost a recall |
| A signal or a time-out of such a sleeper, or a `kill` of it, first asks the holder's node | It fails, or takes nothing, after the unlock that served it has returned |
| Same process, undo list and credentials; not frozen | EACCES is missed, or an expelled node unlocks |

A node gives up its own permits ahead of such a call, in the same packet. A call that waits for a recall stands in the set's
backlog, so an unlock on its way ends the wait too. The inquiry was the first idea, but it gives up after six hearings, and its
questions name no object.

## Which takes get one
The first version gave a permit to any take that met the rules. An existing test failed: a post to a semaphore that had just been
offered to a dead machine now waited for the lease. A consumer that takes with SEM_UNDO would have done that to its producer. So
the last post must itself have been a SEM_UNDO give-back, and a lock's first use has no permit. After a recall the set issues none for 32
takes, so that try-locks and monitors pay seldom. Letting posts pass a permit was not built: it makes the last pid a guess.

## Results
p50 of a lock and its unlock. *Before* already has heads that follow their caller.

| | 0.3.0 | before | with permits |
|---|---|---|---|
| simulator, hops, with a remote head; with the head at the caller | | 6; 4 | 3; 2 |
| 8 machines, r = 1 to 5 ms by pair; three runs, but one of 0.3.0 | 4.1 r | 2.1, 2.3, 2.6 r | 1.3, 1.4, 1.6 r |
| the same with r = 12 ms; one run | 3.05 r | | 1.12 r |

Locking, writing a page and unlocking gains nothing, since the unlock returns only when the page is saved: 3.1 to 4.8 r before, and
3.0 to 4.5 r after. A hand-over to a sleeper was 3 hops already.

The price: once the holder's machine has crashed, `IPC_RMID`, `IPC_SET`, `SETVAL` and other processes' posts to that lock wait for the lease.

## Checks
The linearizability model's random calls almost never locked and then unlocked, and the simulator's locks all carried a counter, so
300 seeds used no permit. Both now have workloads of plain locks. 1,500 seeds then used 65,000 permits and recalled 2,700, with no failure.
