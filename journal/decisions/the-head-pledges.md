# A queue's head receives in one round trip

## The problem
A `msgrcv` takes an offer and then a claim, [so that a deaf node loses no message](../bugs/deaf-node-loses-messages.md). That is five hops, and four on a node of the chain.
On 150 machines, 900 workers [waited 57 s of 72](../measurements/where-the-time-goes.md) for one master's calls. Its queue's head was on its own machine, and each of its receives still took two round trips.

## What no design can do
A call returns only when two machines know of it, so one round trip is the least. In that trip a node must say "count this message as mine" before it has heard anything that is newer than its call.
If it then falls silent, nobody can tell whether it was deaf, or had its answer and crashed. So the most that one round trip can keep is this: **a message is lost only if its node stops sending just after it asked.**

## The decision
The head's own node *pledges* to take an offer, as soon as the offer is made. The pledge travels to the tail in the same packet. Unlike a claim it leaves the message in its queue, and in doubt for all other calls.

    thread         head                     tail
      │── msgrcv ──▶│── call, pledge ────────▶│
      │◀── result ──│◀─── offer, its pledge ──│
      │             │── claim ───────────────▶│

| What happens next | Result |
|---|---|
| The offer comes back. | The node claims it, and the call returns at once. |
| Nothing comes for three round trips, and 1 to 50 ms. | The node *retracts*. It is an ordinary offer again, which lapses if the node is suspected. |
| The node is suspected first. | The pledge counts as a claim, since the call may have returned. |

- **The node must have heard from the whole chain within 50 ms.** Otherwise it could be deaf and about to be suspected, and its retraction would find the shard sealed.
- **The chain must have two members.** With a dead tail, the head then has the last copy, so no pledge outlives it. With three copies, a dead tail and then a crash of the head lose the message.
- **The offer must be assured, and the buffer private.** A lapse of another offer passes a pledged one by.
- The node looks at the thread before it pledges, as [it does for a waker](waker-waits-for-the-look.md). So a sleeper on the head's node pledges too, if it has slept for under 50 ms.

### What it keeps and loses, beside a claim
| Fault | A claim | A pledge |
|---|---|---|
| The node crashes in the round trip before the call returns. | lost | lost |
| It goes deaf in that round trip, and is expelled. | lost | kept |
| It has been deaf since before the call, and is expelled. | kept | kept |
| The tail has died, and the node crashes in the failover. | The shard is lost. | The shard is lost. |
| It went deaf in the 50 ms before the call, and also stops sending before it can retract. | kept | **lost** |

The last row needs two faults within about 50 ms, and is the limit above. The second row needs one.

## An offer from the head to any node: rejected
If the head showed the text at once, a hand-over and a ready `msgrcv` would take four hops. A prototype took a hand-over from 229–283 µs to 179–202, with agents that poll. The simulator now catches it losing messages in three ways, with two copies or three.

| Fault that began before the offer | Why the message is lost | Scenario |
|---|---|---|
| The head is deaf, and is the receiver. | Its own offer shows nothing. | `deaf-head-takes-nothing` |
| The tail has died, and the receiver crashes during the failover. | The head has the claim. | `dead-tail-lets-nobody-claim` |
| The head and the receiver hear only each other, as in a rack that is cut one way. | The tail has the claim, and both are expelled. | `deaf-rack-takes-nothing` |

The prototype is two planted bugs, `offer-to-the-head` and `offer-from-the-head`. These repairs were not built:

| Repair | Why not |
|---|---|
| The head holds each claim until the tail has confirmed the offer. | It cures the second row only, and only with two copies. |
| The receiver also waits for a word from the tail that is newer than the call. | The sender would have to write to the tail too. With the hold, that is three packets more for one hop less. |
| Any node pledges, to the whole chain. | A dead tail and then a crash within the time to retract still lose the message. It takes ten packets in place of eight, and `requests` is short of processor time. |

A receiver on the tail's node, or on neither, therefore takes as many hops as before.

## What it gains
One process sends 100 messages of 64 bytes to a queue that its node heads, and then receives them. These are medians in µs, in turn on three local nodes and eight cores of a busy machine.

| | Before: `msgsnd` | `msgrcv` | Now: `msgsnd` | `msgrcv` |
|---|---|---|---|---|
| 1 ms a packet | 2,725; 2,811 | 5,308; 5,591 | 2,863; 2,900 | 2,728; 2,810 |
| no delay | 84; 72 | 125; 108 | 83; 83 | 92; 91 |

So such a receive costs what a send does. `bench/run msgsnd-head` times the same case. In the simulator a master's task takes four hops in place of six, and the server of a full queue two in place of four.
The shard takes three steps for a receive in place of two, and the network three packets in place of four.

## Wrong guesses
- We expected a request and its reply to fall from eight hops to four. They did not: a head moves to a queue's sender and not to its sleeping receiver, whose calls count less.
- A firm offer, as a lock has, looked simpler. It stands until the expulsion, so the queue's other receivers would wait 3 s after a crash, and not a quarter of a second.
