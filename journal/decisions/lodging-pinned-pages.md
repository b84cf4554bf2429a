# What a visit costs, and lodging pages at other shards

Lodging has since been [deleted](progress-on-hot-pages.md).

## Problem
One machine carried about 25,000 visits a second, and 131 real ones 9,900. Readers' p99 was over 2 ms in one run of two,
and whoever shared the hot shard's head or tail waited too.

## Profile
Tickets flat out on 32 nodes of a shared machine, at 3f67cd8, with 31,000 visits a second. From `perf record -g`.

| Who | Cores | A visit | Where it goes |
|---|---|---|---|
| the tail | 0.92 | 29 µs | 65% sending answers, and 41% of the whole in waking their receivers. Decoding the instructions is 1% |
| the head | 0.63 | 20 µs | 45% in `epoll`, receiving and sending. Decoding is 1% |
| the other 30 agents | 5.5 | 176 µs | 16% `epoll`, 17% sockets, about 10% `ptrace`, 12% reading `/proc`, 4% `wait` |
| the threads | 1.0 | 32 µs | over half in being switched in and waking the agent |

A visit wakes seven sleepers: the agent, the thread to stop it, the agent, the head, the tail, the agent and the thread.
The tail was full, and nearly all of it went on what it must do once for each caller.

That ruled out, unbuilt, everything that only shrinks a visit: caching code at the shard by hash, sending only the
registers used, and forwarding effects to the tail. Together they could save a few percent of the tail. Read copies do not
help either: in the most read-mostly pattern, a page is written about four times between two reads by one node.
Reading at the tail alone would need a lease there, and every failover would then wait for it to end.

## Lodging
The earlier entry found no gain from separate shards on 64 nodes and left it. That was one machine running out of
something else. With the pages 1 MB apart on 32 nodes, the median fell from 1.02 to 0.50 ms, and on real machines one
tail's packets were plainly the limit.

So a shard that has two pinned pages in one extent lends one to another shard. `src/core/pages/protocol.h` has the rules.

- **Shards still do not talk to each other.** Nodes carry the page both ways. Each step is idempotent, and every waiter is
  sent to fetch it, so no one waits for a dead carrier's lease.
- **A segment has eight possible hosts**, so freeing it needs no record of where its pages went. That costs a small
  segment eight more commands when it is destroyed.
- **The visitor proposes the host**, since a shard has no map and could pick one that is lost.
- A page is lodged after 16 visits for each contending node with no move between. Bringing it home costs each of them
  extra round trips, so a page with a futex in it never leaves.

The first version gave the page to every redirected visitor. Each then needed two TLS connections, and lodging stalled
them all for 20 to 54 ms. Now one carries it, and the others bounce until it is there (7acee5d).

The random unit test caught a planted reopening of a closed lodging. Nothing caught lodging a page that a node had a copy
of, so `lodging_test.cpp` now takes each race one step at a time. The simulator lodged 365 pages in 2,000 seeds. It never
reached a lodged page that cooled, or one lost with its host; only unit tests do.

## The stall before a page is pinned
It was 0.3 s at worst, and was put down to first connections. There were three causes.

| Cause | Cure | Worst access in the warm-up, 32 nodes, shared machine |
|---|---|---|
| TLS handshakes | small messages became datagrams | from 40-150 ms to 55-100, with the first lodging's stall |
| a queue of moves formed before eight conflicts had been counted, and a request with guesses counted for nothing | each writer in the queue now counts | 16 to 33 ms |
| the agent's descriptor table is shared, so each doubling waits for an RCU grace period | it is sized at start (68d02a2) | 8 to 12 ms |

The last was found from a trace in which the head did nothing at all for 16 ms. Holds were the first suspect, wrongly.

## Growth to 64 nodes, and the bystanders
On a 32-core guest that ran nothing else, at 03dd677, tickets 1 ms apart, medians of three:

| | Read p99, 8 nodes | 32 | 64 | Visits a second, 64 | `semop` p99 meanwhile, 32 and 64 |
|---|---|---|---|---|---|
| lodged | 1.06 ms | 1.34 | 6.5 | 22,300 | 1.2, 3.7 ms |
| and the agent polls for the thread's stop (2f810a2) | | 1.48 | 10.6 | 15,200 | 1.3, 8.0 |
| or polls for 200 µs after any work (the same) | | 2.54 | 7.6 | 20,300 | 1.8, 5.9 |

Neither kind of polling is kept. That guest's cores waited 13 to 23 s a minute for their host. Another waited 0.5 s, and
gave 0.86 ms on 8 nodes and 2.15 on 64, against 1.06 and 2.54 before lodging. So lodging helped at both sizes, and left
the growth at 2.5x. It did not help the bystanders' misses, which stay at 1.2x to 1.5x their usual p99. The runs took a
quarter more processor time, perhaps because four chains batch less than one.

At 64 nodes no agent is busy: on the shared machine the busiest took 0.4 of a core and all of them 11, for 34,000 visits
a second. The profile is flat but for waking and switching. So the likely limit, for the bystanders too, is how fast one
guest can wake its cores. That is not proved.

A wrong guess: `PTRACE_DETACH` wakes the thread under the kernel's one task-list lock, which all the nodes of one machine
share. But 128 pairs of processes that did nothing except attach, stop and detach managed 100,000 a second on the shared
machine, and 130,000 if they stayed attached. Staying attached would also put every signal through the agent.

What is left to try is fewer wake-ups. Reading the registers without stopping the thread, through BPF, would overlap the
stop with the round trip, but save only one of the seven.
