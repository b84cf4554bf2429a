# Checking the promises without inquiries

[Summonses and inquiries are gone](../decisions/three-hops.md), so exactness rests on the holds alone. A model tester that wrote none of the product repeated [the recorded check](checking-the-holds.md).
Seven to nine local nodes each ran 20 clients, about a quarter of them static, in a strict and a lazy key space. Nodes were crashed, paused, cut off, drained and restarted, and clients were killed and stopped.

| Promise | Check |
|---|---|
| P0: one machine's meaning | There is no unexpected error, EINTR without a signal, early time-out, or wait of 4 s outside a fault. |
| P1 to P3: keys, `semop` and undo, messages | Each key, set, queue and segment is linearizable, with each process's end as an operation. |
| P4: no stale read, in a lazy segment too | Counters never go back, and no two writers get one value. |
| P5: a minority waits | It answers nothing 3.2 s after a cut. |
| A release saves pages | They are read back whole. A lazy one may give SIGBUS, but only if its writer's machine died. |
| An end shows only once it is settled | A process's open call, undo and detach precede the first sight of its end by `wait`, a pidfd, `kill` or `/proc`. |
| A silent machine's processes end at its expulsion | None runs after Keyspan has shown it dead, and every later call sees its undo. |

Lost shards, bad disks, clock jumps, firewalls, quotas, snapshots, spread jobs and private runs were left to the standing tests.

## Results
| Code | Copies | Records | Faults | Result |
|---|---|---|---|---|
| c37265f | 2 | 1.15 million | 17 | No violation. The checker caught each of 18 lies that we planted in this record, three of them about lazy pages. |
| 64919b0 | 2 | 1.64 million | 26 | Two late ends, explained below, and nothing else. One set of 424 was too tangled to judge. |
| ee57376 | 3 | 1.69 million | 31 | **Not clean:** two late ends, which have since been fixed. Five sets of 377 were too tangled. |

The cores were overloaded. No run had the last fix, which the simulator prompted.

## The checker had to change
As it stood, it rejected three sets of the first run. In each, a call found a holder alive 15 to 105 ms after its machine had lost power. Inquiries used to make such a call wait, and
[the guarantee](../../docs/guarantees.md#the-end-of-a-process) now allows it until the machine is suspected. So the checker gives those ends 250 ms. It gives none to a killed agent's programs, nor after Keyspan has shown the end.

In the second run, two calls found a crashed machine's holder alive after 370 and 480 ms. The council had to elect a leader both times. The first came before the suspicion.
The second came 110 ms after the new leader had logged it. We guess that the home had not yet heard, but no log shows that. With a second's allowance the record passes.

## What the third run found
- A warden was killed, and its programs were seen to end 140 ms before their node's expulsion. A call in between found one's undo missing. That was [a bug in `keyspan run`](../bugs/warden-death-shows-ends-early.md).
- After two machines had crashed, a wait for zero gave EAGAIN 0.6 s after the second expulsion. The checker was right: [two undos had changed places](../bugs/late-crash-passes-end.md).

## Side channels
A process on a delayed, lossy node made one of 9 kinds of calls in up to three threads, and left them in one of 21 ways, such as an exit, `exec`, kill, stop, cancellation or alarm. A pipe told another node, which looked at once and again later.
In about 3,000 random rounds, half of them static, no value, count or queue changed afterwards. The first 476 had no delay. These showed, and the code from before the change has them too.

- `shm_lpid` can be set late: by the `exec` of a raw `fork`'s child, by a `munmap` whose process is stopped meanwhile, and rarely by a `fork` whose process ends meanwhile. They are in the row `inexact-statistics`.
- A thread that closes every descriptor while another is in `shmat` ends its program with status 125, and the message blames the agent. That is [fixed](../bugs/closefrom-beside-shmat.md).
- A static program's `mlockall`, beside another thread's `shmat` and `munmap`, can print a message about a SIGBUS that never comes. That is [fixed](../bugs/old-view-announces-sigbus.md) too.

## The simulator
Of seeds 10001 to 15600 on 64919b0, one failed, and showed [a real bug](../bugs/expulsion-reaches-caller-first.md).
Before that, a few seeds had counted the sleepers of a machine that had just crashed. We traced one, in which the count came 184 ms after the crash. So the check was rightly changed to await the expulsion.

## The tests that changed
- `test_holders_die_under_random_faults` had been weakened. A neighbour of the dead holder made a call before the observer did, which gave a late undo time to arrive. The observer asks first again.
- Four unit cases had no successor, and are back: a dead thread's post that awaited its save, a woken sender's place before what follows its end, a segment's late removal, and a dead thread's delayed receive.
  The last now holds only for a call that has expired, or an end that is held.
- A dead receiver's undo now waits for its queue's home, even if it had claimed nothing. That costs only time.
- The test of a stop during `shmat` waited for a time, so on a slow machine it could pass without meeting the race. Its successor waits for the hold, and demands it.
- `test_a_node_fails_during_an_inquiry` allowed almost any early count, and awaited the undo before its later questions. Those now begin at the suspicion, and each early one has only the answers that its kind can have.
  `test_holders_die_under_random_faults` now excuses a late undo only after a crash, and only until the suspicion.
