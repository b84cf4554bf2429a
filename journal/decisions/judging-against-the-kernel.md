# Judging against the kernel

One call that differs from Linux makes an image wrong, and a checklist is only as good as its author's memory.
So two testers take the running kernel as the judge. Both were written before Keyspan could run, and the
figures here are from the bare kernel (Linux 7.3, on 32 cores shared with other work). They show that the
testers are sound, and say nothing yet about Keyspan.

## The conformance suite: three parties in step

A case needs parties on different nodes, and must still read as one story.

| option | verdict |
|---|---|
| a function per party, with hand-placed synchronisation | not built: the order of events is spread over three functions |
| a driver that sends each call to a remote interpreter | not built here: handlers, threads, fork and inline system calls cannot be sent |
| every party runs the same body, and `AT(party, call)` shares one party's result | chosen |

The chosen form needs one primitive, an exchange of a value through the driver over standard streams, so any
launcher works. It has a free benefit: an ordinary check runs on all three nodes. Calls that block run in a
forked child, so the parties stay in step. The 163 cases take 4 s.

Semaphore sleepers are awaited with GETNCNT and GETZCNT. Queues have no such count. There, a child counts as
queued when it sleeps through two whole IPC_STAT calls from its node to that queue, with its count of context
switches unchanged. My first version looked only at the main thread, which is wrong when that thread sleeps
in pthread_join while another has yet to make the call. It never failed; I found it by rereading.

Twelve runs of the 160 cases that there were then (the pid-wrapping one left out), four at a time on two
cores, had no failure. Each of five planted bugs added at least one failing case.

## The differential tester: the kernel goes first

A fixed sleep to decide that a call has blocked would be slow or wrong: 8% of calls sleep, so even 20 ms each
adds 4.5 hours to 10 million calls. Instead:

- On the kernel, a waker marks sleepers runnable before it returns. So a step is over after one pass in which
  /proc shows every open call asleep inside its system call. The state letter alone would not do: a thread
  is `S` for a moment on its way into any wait, and /proc/PID/syscall says "running" until it is really off.
- The subject is then told what to expect. Calls that ended on the kernel are awaited; one that slept is
  confirmed with the same two probes as above. A wrong wake-up shows as a reply that nobody expected.

The probes rest on a promise of Keyspan's: a later call through one node to one object is ordered after an
earlier one. On the bare kernel that is trivially true, so these runs do not exercise it.

Linux leaves two races open that would give false mismatches: several woken senders competing for room, and
several sleepers rejoining the line after IPC_SET. Accepting a set of outcomes would need a model of the
kernel, which is what the tester exists to avoid. So a second sender gets IPC_NOWAIT and such an IPC_SET is
skipped, decided from the kernel's state at that moment. That also makes every subsequence of a script
valid, so shrinking is plain deletion. The price: several sleeping senders are tested only by the suite.

| run | result |
|---|---|
| kernel against kernel, seeds from 1000, 8 jobs | 10,001,622 calls, 817,183 slept, 0 mismatches, 336 s |
| five planted bugs, one at a time | each caught within 11,004 calls, and shrunk to 3 to 5 steps |

The long run used one probe; the second was added afterwards.

## What the checklist left out

No item that I tested was wrong. These needed adding, and each has a case:

- A sleeper whose operations are all zero is tried again only when a call leaves a semaphore that it named at
  zero, even one that the sleeper does not use. Until then GETZCNT counts it on the old operation, though an earlier one now
  blocks it too.
- MSG_COPY reads the buffer before anything else, so a bad pointer is EFAULT with no match and with a dead
  id, unless the size is 0. I first guessed that it allocates the size passed and kept huge sizes out of the
  scripts; they are fine.
- Splitting a mapping with mprotect sets shm_lpid, like an attach.
- After exec with differing real and effective ids, the loader ignores LD_PRELOAD paths. The kernel does not
  care, but a preloaded library does.

## Differences that were only documented
Several differences had a row on the compatibility page, or a warning, and still gave a wrong answer. Each got a case that
passes on the kernel, and was run against the build before the fix: 20 cases failed there. `inline.execve_detaches` was
expected to fail too and did not, so it shows nothing about that fix.

| Difference | Now |
|---|---|
| `kill(-1)` reached one node | Refused. Sending it everywhere is Linux's meaning, but would turn someone's clean-up of one machine into the end of a whole job. |
| A nested IPC namespace saw the cluster's objects | Refused at the first call |
| A failed `shmat` set `shm_lpid` and the times | The home puts them back. Setting them in a second step would be exact, and would add a round trip to every `shmat`. |
| `ipcs` left out what its user could not read | The shim writes `/proc/sysvipc` for `fopen` |

News of an exit that travels by TCP can still overtake the undo. A hook at `exit_group` would miss SIGKILL, which is what
SEM_UNDO is for. The home could ask every holder's node before it answers `GETVAL`, but that adds a round trip, and a
stall whenever one is dead. Neither was built.
