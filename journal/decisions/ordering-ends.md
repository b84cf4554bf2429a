# Ordering deaths and stops against calls

The inquiries below [have been deleted](three-hops.md), but for the recount of a segment's mappings.

## Problem
[seeing-a-process-end.md](seeing-a-process-end.md) left three silent differences. News of an exit could reach another
node by a socket before the undo reached the home. A sleeper stopped from outside stayed counted. And a sleeper that was
killed just after being served took nothing. `tests/clients/test_ends.py` shows them by cutting the victim's node off for
30 to 100 ms. Its first 48 cases were written first: 46 pass on the bare kernel, two do not apply, and 43 failed on a cluster.

## Options for the first
Only the last was built. The others were ruled out by reasoning.

| Way | Why not |
|---|---|
| a second task shares the file table until the commit | SIGCHLD, pidfds and `/proc` still tell. After exec the POSIX locks belong to the keeper. |
| a ptrace exit stop for every holder | no debugger could attach, and the exec stop comes after files are closed |
| BPF holds back the node's packets | a dropped FIN costs a retransmission time-out, and NFS locks and local readers are not covered. A tracepoint cannot make the task wait. |
| a robust-futex word on a FUSE page, whose fault holds the exit | it would cover every route, but each thread must be armed, `mlockall` touches it, and a hung agent leaves unkillable processes |
| the home asks the holders' nodes | chosen: it does not depend on the route, and needs nothing new of the kernel |

BPF was not needed to learn of events either. A node looks at `/proc` when it is asked, which is exact.

## Who has to ask
The benchmark's semaphores always carry other nodes' adjustments, so "ask if anyone holds one" would double every
`semop`. Each semaphore keeps the sums of its positive and negative adjustments. A call asks only if some subset of those
deaths could make it fail, be clamped, or serve a sleeper wrongly. A call that sleeps never asks, since the undo wakes it.
Its time-out does.

An answer that could be wrong waits for a silent node until it is expelled. Going on at suspicion would be wrong in a
plain case: the agent is killed, its programs' sockets close, and a try-lock says EAGAIN. The price is that try-locks,
time-outs and `ipcs` wait out the lease when a holder's machine crashes.

The last pid is different: every `semop` on a shared counter changes it. "P ended, then C called" and "C called, then
P ended" look the same at the home unless C asked first. So a set has 16 questions to spend on that, and 256 after each
GETPID. Past those, a GETPID that could be wrong says so. Two ends cannot be ordered by asking at all, so that is a
message too. After an end the home asks the other holders, with nobody waiting, so that it stays quiet about ends that are
more than a round trip apart. A guess that Linux itself loses `shm_lpid` while a monitor reads `/proc/PID/stat` was not
borne out: 0 of 5,000 exits.

## The sleeper that was served
A node that finds its sleeper dead cannot tell whether the post or the kill came first. The only general cure is that the
waker returns after the claim. That was built (e3ff51b) and reverted. Milliseconds, with 2 ms on every packet; the median
of three runs' medians, at a load of 85:

| | before | every waker waits | chosen |
|---|---|---|---|
| `msgsnd` to a sleeper | 8.5 | 14.8 | 8.6 |
| post to a sleeper | 9.1 | 14.0 | 8.3 |
| `semop` with SEM_UNDO | 7.9 | 7.6 | 7.7 |
| `GETVAL` with a holder elsewhere | 7.8 | 15.0 | 15.2 |
| exit with an adjustment, and `waitpid` | 11.9 | 11.0 | 9.5 |
| SIGKILL to a sleeper, and `waitpid` | 18.3 | 35.3 | 27.7 |

What was chosen has three parts.
- Only GETNCNT and GETZCNT can prove that a thread has entered its call. Their sleepers' wakers wait. For any other,
  taking nothing is what Linux gives for a thread that was slow to call. EINTR is not, so a stopped one calls again.
- `kill`, `exit` and `exec` first let the target's calls catch up, and bar new ones: a *truce*.
- A signal that kills or stops by default acts after the call is settled, or after a second.

On loopback, the best of five runs gave 30 µs for that `semop` before and after, 28 and 61 for `GETVAL`, 383 and 413 for
the exit, and 583 and 880 for the kill. `bench/run hot-set` gave 28,800 to 38,900 a second before and 33,200 to 39,600
after, at a load of 150. The machine was too busy to resolve a few percent.

## What the checks found
The model in `twin_test.cpp` now has a mode in which everyone knows of a death at once except its own node. Its first
1,000 runs passed, which misled: 21 of the next 40,000 failed.
- A call that had heard its witnesses could be overtaken by one that followed a later death. It is now heard again, and
  the second time it bars later calls. For the same reason the caller's own node is a witness too.
- Two ends on one node were taken to be in order. But a sleeper that called after both could be served by the first,
  which now earns the message. The exit bell also lost their order; an epoll of the pidfds keeps it.
- A served sleeper can serve a counted one, so its result waits as a waker's does.

After that 57,000 runs passed. An older fault test found a question put to a node that had been expelled while its undo
waited behind an offer. The simulator found a call that ran ahead of an undo that had been reported and was waiting there
too. Undos now go first.

The differential tester makes status calls straight after seeing a socket close: 80,637 calls, no mismatch. It printed
36 messages about order, none beside a wrong answer; it kills all of a script's processes at once.

## Sleepers that are passed over
The history checker found a `msgrcv` that gave EINTR with a message in the queue throughout, in `listed_test.py`. The
sleeper's node was frozen and had declined the offer, and the home ended any interrupted sleeper that could take none.
One stage stood for both "frozen" and "withdrawn". They are now apart, and only the second ends at once. The first waits
for its node, as does a suspect's. Four cases of `passed_over_test.cpp` failed before. The simulator had not found it.

A counted sleeper was passed over too, to keep its waker's wait to 250 ms. If its node was alive, GETVAL then showed a
post that Linux would have given away, and a kill left the sleeper with nothing.

| Way | Verdict |
|---|---|
| tell callers when the node proves alive | by then they may have acted and ended |
| tell callers at once | a false alarm at every real crash, and still a wrong answer |
| its offer stands until expulsion, and a frozen node keeps it for the thaw | chosen: exact |

Only the last was built. The price is that a set whose counted sleeper is served on a crashed node waits for the lease.
The unit test that pinned the shorter wait now demands the longer. A sleeper that has been passed over and could have
ended is not counted, so that it still seems not to have called.

## What is left
- A call that is on its way when its thread is killed from outside takes effect late. The home does not know whom to ask.
  The message used to need the agent to notice the death before the answer. Now the thread marks each result as seen,
  with one store, and a death with an unseen one is reported too. The difference is still listed as silent. The message
  goes to the object's last user on another node, who may not be the one that was misled, or may have ended. It covers
  only calls that change a set's values or a queue's messages, and misses a stop that finds the thread polling, unless
  that outlasts 0.2 ms of the call and the answer. To close it, every call would need an offer and a claim, which is a
  second round trip.
- A call that is overtaken in six hearings running goes ahead, and its caller is told. Only ends, interrupts and counts
  of mappings can do that.
