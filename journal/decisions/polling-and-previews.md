# Fast calls: polling and previews

Callers no longer poll, since [the kernel holds them](held-calls.md). Agents still do.

All figures are from 32-core KVM guests (AMD EPYC) that ran nothing else, with 8 nodes, one run of 1 s each. Three
such guests were used, and they differed by up to 2x, so compare only within a table. Differences under 15% are noise.

## Problem
A `semop` with a remote home wakes five sleepers in turn: the caller's agent, the head, the tail, the agent again
and the thread. It took longer than Valkey's four, and a hand-off to a blocked receiver, with eight, took five times
as long as Valkey's.

## Sleeping against polling
| first guest; homes not yet forced remote | `semop` p50 / p99, µs | hand-off p50 | 64 callers, a second |
|---|---|---|---|
| Valkey 9.1, best of 1, 8 and 16 shards | 229 / 446 | 135 | 59,000 |
| everyone sleeps | 293 / 492 | 668 | 89,000 |
| the thread polls for 60 µs | 279 / 451 | 733 | 97,000 |
| and agents poll | 155 / 348 | 623 | 110,000 |
| and the thread polls for 150 µs | 78 / 276 | 651 | 105,000 |
| and for 1 ms, yielding | 76 / 222 | | 74,000 |

Polling always would cost each agent a core. So a node marks a command *eager* when its programs call back to back
and answers are quick, and only agents that see such a message poll, for 1 ms, while `/proc/loadavg` shows a spare
core. A thread polls only while its agent does. So nothing polls under open-loop load, on one core, or across a
2 ms network. The shipped design against the same code with polling off (`KS_NOPOLL` in `e465b8d`):

| third guest; p50 / p99, µs | `semop` | hand-off | 64 callers: `semop`/s | messages/s |
|---|---|---|---|---|
| idle cores, polling | 96 / 354 | 721 / 1,286 | 91,000 | 52,000 |
| idle cores, sleeping | 428 / 844 | 786 / 1,425 | 88,000 | 40,000 |
| 32 spinners, polling allowed | 315 / 6,816 | 639 / 4,194 | 20,000 | |
| 32 spinners, sleeping | 268 / 3,064 | 639 / 3,572 | 19,000 | |
| 32 spinners, agent at normal priority | 305 / 5,964 | 680 / 7,078 | 17,000 | |

Among the spinners no core is spare, so the first two rows should run the same code. Their p99s are one or two of a
spinner's time slices, and one run cannot say whether they differ. Agents run at nice -15 with a short slice.

## Previews
A hand-off took six hops: send, forward, offer, claim, forward, result. The offer need not be committed, because it
takes nothing; it only asks whether the thread is alive. So the head now sends it straight to the sleeper's node,
beside the forward. That makes five hops and no more packets, since the tail keeps its copy of the offer until it
next has something to say to that node, or until a failover. The agents poll for the claim, and the thread is woken
while the claim travels.

A head can die after a preview, and its successor can give the same number to an offer of another message, sent
later. So an offer's id includes the head's map version. Firm offers are not previewed: a program acts on them.

Not built:
- **The message inside a firm offer** (three hops). If the receiver's machine then goes silent, nobody can tell
  whether it had the message. Keeping it swallows a message sent after a death; returning it may deliver it twice.
- **A claim sent to head and tail at once** (four hops). The tail would hold state that the head had not ordered. It was [built later](claims-to-the-whole-chain.md).

| second guest, remote homes; p50 / p99, µs | Keyspan | Valkey |
|---|---|---|
| `semop` | 61 / 165 | 217 / 313 |
| `msgsnd` | 70 / 258 | 182 / 322 |
| hand-off | 477 / 934 | 99 / 222 |
| hand-off, with Valkey made to replicate it | | 250 / 496 |

Valkey's hand-off was faster than its own plain write, which was suspicious. With the replica stopped, `WAIT 1` after
a `BLPOP` that had blocked still returns 1: the receiver has a message that is on one machine. The benchmark
reports both forms.

**The hand-off target is missed, against either form.** The estimate for previews with polling was 270 µs, on the
belief that the hops' wake-ups would run side by side. A trace of time and core at each hop, on a busy guest, showed
the whole exchange on one or two cores of 32: the scheduler puts each woken agent on its waker's core. Each hop then
costs 40 to 100 µs of that core, the sender's own answer and next call stand in the same line, and polling has
little to save. The `/proc` probe, the first suspect, is 15 µs. A second attempt ended the polling only on the claim
itself and not on any message; no gain could be seen. The saved hop should count for more between real machines,
where it was not measured.

## A sleeper gets no packet
A blocked call used to be answered with "asleep", only so that the loss of its shard could give EIDRM and not EIO.
That was one packet in three, from the busiest tails. Now every call on a lost shard gives EIO, which is also louder.
