# Named POSIX semaphores

## Problem
Programs mix the two families: a System V segment, guarded by `sem_open`. libc keeps such a semaphore in `/dev/shm`,
so each machine had its own, and nothing said so. Local clusters hid it by sharing `/dev/shm`. With a tmpfs for each
node, eight processes on four nodes of 0.3.0 counted to 4,050, 3,867 and 3,786 in place of 8,000.

## Where the semaphore lives
| Option | Verdict |
|---|---|
| Refuse `sem_open` beside a segment | Loud, but the program still does not run. Kept for what cannot be served. |
| A System V semaphore set, with `sem_wait` and the rest replaced | A set stops at 32,767, and Python's `Queue` starts at 2³¹-1. A set does not outlive its name. Every uncontended local wait would cost a round trip. Not built. |
| Start as the machine's file, and move to the cluster at the first `shmat` | By then two nodes may each have created and taken their own. Not built. |
| **libc's own `sem_t` in a small segment** | Chosen. Futexes in segments already cross nodes. `IPC_RMID` is `sem_unlink`, `fork` inherits, `exec` closes, and modes are a segment's. The agent knows nothing of it. |

The name's hash gives the key, and the segment's size. Two `shmget` calls read the size without asking any sharer, so
another segment with that key is recognised, and neither written nor removed. One 16-byte compare-and-swap sets the hash and the
value in the page. So a creator that is killed halfway leaves nobody waiting: the next creator finishes.

Python's `multiprocessing`, three alternate runs on three local nodes at a load average of 60:

| | In `/dev/shm` | In a segment |
|---|---|---|
| Make and drop a `Lock` | 92–117 µs | 2.5–3.5 ms |
| `with lock:` | 310–380 ns | 200–250 ns |
| 20,000 tasks through a `Pool` of 4 | 0.45–0.89 s | 0.52–0.71 s |

The price is that the process has a segment, with what follows: its code is inspected, and a crash can lose the page.
Two racing `sem_unlink` calls can also both succeed.

## Whose name it is
The first guess was that a cluster-wide name is harmless to a program that wants one for its machine, since it only
excludes more. Open MPI disproved it. Its ranks open `OMPIO_<file name>`, meet, and unlink it. A job on another node with
the same file name unlinked it between two ranks' opens, so they got two semaphores, and 1 of 24 logs lost a record.
None of 24 did with local names.

A semaphore should reach as far as the memory that it guards. What the process has mapped so far says little, since
`sem_open` often comes first. What its code imports does not depend on order: a creator that imports `mmap` and not
`shmat` gets the machine's own. An MPI program that also uses a segment would defeat that, so Open MPI's prefix is known.
Only creation is judged: an opener takes whichever exists. A symbolic link at libc's path makes programs without the shim
fail where they would have made a second semaphore. It stays on nodes other than the unlinker's.

## Locks that stay local
Making `shm_open` memory span the cluster would break every program that uses it for one machine. Refusing it beside any
segment would break PostgreSQL, and MPI libraries, which use both within a machine. The fault needs a segment on two
nodes, and one of those did not make it. So the refusal takes a local lock and a segment whose creator is elsewhere.
A static program's locks cannot be seen, so there all `shm_open` memory counts. The process is ended, since few programs
check what `pthread_mutex_init` returns.

## A local node's /dev/shm
A folder in the machine's `/dev/shm` for each node needs no mount, but `ftok("/dev/shm")` then differs between nodes,
as it does not between machines. The conformance suite caught that. Each node has a tmpfs.

## Why the guess stays
A name that is guessed to be local is wrong only if it guards something that machines share. Beside another node's segment the process is ended with a message, and beside a keyed one of its own it is warned. What remains is a library's semaphore that guards queues or a shared file.
A message for that would reach every library that rightly wants one for each machine, and dropping the guess lost a record in the trial above. `KEYSPAN_LOCKS` is the user's word either way.

Since 0.7.0, any System V import keeps a name cluster-wide, and a guess that proves wrong [ends the program](split-locks.md).
