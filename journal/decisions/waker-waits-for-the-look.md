# A waker waits until its sleeper's node has looked

## The problem
On Linux a send or a post hands its message or unit to a sleeper at once. Here the home makes an offer, and the sleeper's node may find that the thread has had a signal meanwhile. Two things must then hold:

1. A signal that came before the send began leaves the message for others.
2. A signal that came after the send returned takes nothing back.

0.7.0 had three rules for this, and each broke one of the two. A death or a stop was dated by wall clocks, so [a clock that was ahead broke the first](../bugs/killed-receiver-takes-message.md).
A handler or a fatal timer always refused the offer, which [broke the second](../bugs/signal-takes-back-message.md) whenever the claim was late.

## The decision
**A sleeper's node looks at its thread after the waker's call has begun, and before that call returns.** That one look decides, for every kind of signal. A signal that it finds was not sent after the return, and one that it misses had not woken the thread before the start. No clock takes part.

    waker's node          head             tail        sleeper's node
      │── msgsnd ────────▶│── forward ────▶│                │
      │                   │── wake ────────────────────────▶│ looks
      │◀─────────────────────────── result ─│── offer ──────▶│
      │◀──────────────────────────────────────────── woken ─│

The look runs beside the replication, so the waker still takes three hops. A `semop`'s offer was a preview already, and only names the waker. A message's offer must be committed first, so a small preview goes ahead of it.

- **The look lasts.** An offer says since when its message has been there. One that is made again, or waits for its buffer's pages, needs no second look.
- **The rare event pays.** If the look finds a signal, or no word comes within four usual calls, the waker asks the home. That answers once its offers have been claimed, or those to which their lapses have led.
- **Nobody waits** for a sleeper on the waker's own node, where the offer comes before the result, or for a firm offer, such as most hand-overs of a `SEM_UNDO` lock.

## The options
Only the chosen one was built. The others' hops are counted from the protocol.

| Option | Hops of a send, and of a post, that wakes a sleeper | Why not |
|---|---|---|
| Date by wall clocks, as 0.7.0 did | 3, 3 | A wrong clock loses a message. |
| A signalled thread takes nothing | 3, 3 | It gives up the second rule, and fails 14 tests of it. |
| Every offer that is made before the interrupt reaches the home stands | 3, 3 | It gives up the first rule for as long as a cut or a stall lasts. |
| Date by the home's steady clock, which the node reads again after a signal | 3, 3 | A node and a home know only the sum of their two delays. The 0.1% that clocks may drift in a cut of 200 ms is as long as a local call, and a move of the head loses the date. Two such attempts [had failed](../bugs/killed-receiver-takes-message.md). |
| `kill` first lets its target take what has been offered | 3, 3 | It covers no signal from outside Keyspan, and every `kill` pays. |
| The waker waits for the claim's commit, as it does for a sleeper that a program has seen | 6, 5 | A master would take half as long again for each task. With a buffer in a segment, the sender would also wait for its pages. |
| The result travels through the sleeper's node | 4, 4 | It adds no packet, but adds a hop, and a session's notices would come by two ways. |
| **The waker waits for the look** | 3, 3 | |

With neither a clock nor a wait, nothing can keep both rules: in a cut, "signal, then send" and "send, then signal" look the same to every node.

## Cost
A send that wakes a sleeper on another node has two more small packets, and such a post has one. A call that wakes nobody has none. A waker whose node is its object's tail takes three hops, where it took two.

The table gives the median time of a call that wakes a sleeper on another node, divided by that of the same call with no sleeper, made in turn with it. Each figure is the median of five runs, on eight local nodes and four cores of a busy machine, where a plain call took about 0.6 ms.

| | 0.7.0 | Now | Slower by |
|---|---|---|---|
| `msgsnd` | 1.07 | 1.20 (1.13 to 1.57) | 12% |
| a post | 1.19 | 1.23 | 3% |
| `msgsnd`, with 1 ms a packet | 1.05 | 1.06 | 1% |
| a post, with 1 ms a packet | 1.07 | 1.06 | nothing |

A hand-over thus has twelve messages between nodes where 0.7.0 had ten. Every message of `requests` is one, which is the likely reason why it carries 7% less with delay. That was read from the code, and not measured apart.
A ready `msgrcv` is 4% slower than 0.7.0's, though it sends nothing more. No one function shows the cause in a profile.

If a message's offer came from the head, it could name the waker itself, and a send would cost what a post does. But [that loses messages](the-head-pledges.md#an-offer-from-the-head-to-any-node-rejected).

A waker whose sleeper's node has crashed or stalls now waits until that node is suspected, which takes about 250 ms.

## What is left
In these cases a sleeper that no program has seen asleep can lose what it was served to a later signal. It then seems not to have begun its call, as Linux allows, and nothing is lost.

- Its node is suspected or frozen, so it is passed over.
- It was served by a process's undo, or by another sleeper's `semop`. Those do not wait for the look, though it usually comes first.
- Another sleeper's lapse cancels the offer to its `semop`, or a handler meets a firm offer.

## Wrong guesses
- At first every offer had a separate preview for the look. The head counts previews to find a barrier's master, so it stopped moving there, and a simulated barrier's step took 8 hops in place of 7.
- At first the waker polled the home on a timer, even after a signal. The home now keeps the question, and a failed look is reported at once.
- At first the home answered only at the claim, which for a buffer in a segment follows its pages. A tester signalled the first of two receivers, and gave the second a buffer on a lost page. The send then took all of `pages.lost_wait_ms`, even with `IPC_NOWAIT`.
  A node now tells the home of a fetch that has taken 50 ms (`report_slow_fetch`), and that counts as the look. A quick fetch sends nothing more.
