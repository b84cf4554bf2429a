# A step that tells nobody anything waits for the next packet

**Removed.** It gained nothing measurable, and it widened the gap in which two sleepers can change places, which an ordinary move of a head can open too. 134c37f8 has the code.

## The problem
Wake-ups are [most of a call's cost](../measurements/requests-and-locks.md). Counted from the code, a message to a blocked receiver wakes agents 13 times. Two of those wake the tail for a step that it answers to nobody:
the `msgrcv` that goes to sleep, and the claim for which it has already given its receipt.

## The decision
The head has applied the step, so it knows whether the tail will speak. If not, and the step made no preview, the forward waits for the next message of calls to that node (`Links::send_with_next`). It leaves anyway at the links' next alarm,
within 20 ms, or when nine are waiting. A step with a preview cannot wait, because the claim's receipt depends on it. Page shards are unchanged.

The order on the link is kept, so the protocol sees only a slow packet. Anything that could reveal the sleeper makes the tail speak, and takes the waiting step along. If the head dies or the shard moves first, the caller sends its command again, as before.
Two calls that went to sleep just before such a change could always come back in either order. "Just before" now includes those 20 ms.

A shorter timer of its own was not built, since it would wake the head in order to spare the tail.

## What it gains
These runs are of `requests` on 19 nodes and four cores of a very busy guest, with 250 sets and 38 queues. Figures are µs of processor time for a call.

| | Sent at once | Waiting |
|---|---|---|
| saturated, with a bug that made write faults repeat | 452 | 388 |
| saturated, two pairs | 308; 247 | 293; 260 |
| an eighth of the customer's rate, side by side | 476 | 469 |

The first pair also counted loopback packets, which fell from about 4.3 to 3.9 a call. The gain in time is within the noise. At a low rate the alarm sends most such steps, and nothing is saved.
