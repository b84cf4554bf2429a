# Why a write still waits for a dead reader's lease

## Problem
A write to a page that a crashed machine only read waits for that machine's expulsion: 3.1 to 3.2 s in the simulator at 150 and 1,000 nodes, and 3.6 s if it led the council. The goal was 1.5 s, with the 3 s lease kept. It is not met.

## The design that was considered
A program reads a mapped page without asking anyone. So before the write goes ahead, the reader's machine must have stopped its programs by its own clock.
Give each node a second deadline, 1.2 s after its last renewal. The warden freezes the programs by then, and the council takes away the node's read rights after that and the usual margin of 250 ms.
A node that returns before 3 s drops its copies and thaws. A short cut would then kill nothing.

## Why it was not built
Others cannot tell a crashed machine from a paused one, such as a virtual machine whose host has taken its processors. When that resumes, its programs run before its warden can.
If its rights were taken meanwhile, they may already have read a stale page, so they must not go on. The [fence](freeze-and-fence.md) therefore has to move to the shorter deadline too.

A simulated lease of 1.2 s has the same deadlines, and shows both sides:

| | 3 s | 1.2 s |
|---|---|---|
| a crashed member's rights end: 150 nodes; 1,000 | 2.9 s; 3.1 s | 1.3 s; 1.3 s |
| the leader's | 3.6 s; 3.6 s | 1.8 s; 1.8 s |
| nodes that froze at the leader's crash | 0 | 0 |
| of five machines paused for 0.8 s, those that lost their programs | 0 | 0 |
| for 1 s | 0 | **1** |
| for 1.2, 1.5, 2 and 2.4 s | 0 each | **5 each** |

So the gain is 1.7 s, once for each crash, and the price is a job for each pause of over a second. The moment of stale reads after a suspension, which the guarantees admit, would also follow pauses half as long.
And a freeze kills programs that have left their cgroup, so a cut of one second would end those.

A site whose machines never pause can set `lease_ms = 2000`. `bench/failover crash` shows the wait beside the goal.

## A wrong guess
We expected a leader's crash to freeze nodes at 1.2 s, as it had with a lease of 1 s. In an idle cluster it froze none.
