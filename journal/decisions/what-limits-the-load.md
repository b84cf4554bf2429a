# What limits the customer's load, and what each call could be spared

`requests` held 0.86 of the load on 16 nodes, and under half on 150 local ones. We looked for what sets those rates, and cut what a call and a one-page write cost the agents.
**Packets fell by a sixth, and rates rose by 2% on 16 nodes and about 20% on 150. The load is still not held, and a write still costs over 0.2 ms.**

Unless a table says otherwise, figures are single runs of 2 s with 900 processes, on a KVM guest with 32 idle AMD EPYC cores, Linux 6.18 and the optimised agent. Variants took turns in one cluster, through switches that are now gone.
Rates are thousands of calls a second, of 140 offered.

    bench/run requests requests-no-writes requests-even --nodes 16 --seconds 2 --on keyspan

## What sets the rate

| | 16 nodes | With twice the load | With 0.1 ms a packet | With 0.5 ms, of 70 offered | 150 nodes |
|---|---|---|---|---|---|
| `requests` | 125; 128 | 137; 132 | 102 | 48 | 57 |
| with no writes | 139 | | | | 67 |
| with all sets equally busy | 139 | 172 | 111 | 69 | 71 |
| idle cores, % | 34 | 36 | 30 | 33 | 25 |

- **On 16 nodes the hot set and its page stand in the way.** Without either, the load is held, with a p99 of 10 to 19 ms. Behind them the agents' loops are full at 172.
- **With delay the hottest lock sets the rate, whatever the cores.** Its pair of semaphores must pass on about 800 times a second. Each turn takes three hops, and a tenth take three more for their write.
  A round trip of 2.2 ms therefore leaves at most about a third of the load even if agents took no time. So the hot lock is a large part of why 150 machines held 9%, and no cheaper call would hold all of it there.
- **On 150 local nodes, a datagram costs the agents 60 to 70 µs,** in `mix` as in `requests`, and each waits about a millisecond for a nap or a core. Hot locks and hot servers then wait for hops, and the hops for processor time.
- **`requests` with delay has not regressed.** It held 0.71 before these changes and 0.73 after. The run that gave 0.24 shared its host.

| For each call | Messages | Data packets | Receipts and pings | The council's | Offers of a semaphore |
|---|---|---|---|---|---|
| 16 nodes, before | 4.9 | 3.4 | | | |
| 16 nodes, now | 4.15 | 2.9 | 0.00 | 0.04 | 0.05 |
| 150 nodes, before | 5.4 | 4.7 | 0.56 | 0.22 | 0.16 |
| 150 nodes, with the first three changes below | 5.0 | 4.4 | 0.53 | 0.17 | 0.13 |

At 16 nodes and twice the load, 59% of the agents' time was in the kernel. Sending datagrams took 20%, and receiving them 4%. Waking other cores, for a datagram or an answer, took 16% in all, and BPF 3.5%.
Our own code took 30%, with no function above 1.3%, and `malloc` and `free` about 2%.

## What was changed

| Change | Gain |
|---|---|
| **A strained agent hands a message over in 10 messages, not 14.** It sends no [wake](waker-waits-for-the-look.md) ahead of the offer, and [claims](claims-to-the-whole-chain.md) by an ordinary command. Each costs a hop. A sender at the head, a text of over 1 KB and a semaphore's claim keep their short cuts. | 16% fewer messages, and 13% fewer packets. With the next two, 122 and 125 became 125 and 128 on 16 nodes, and the median turn fell from 56–79 ms to 18–33. On 150 nodes the rate stayed at 57. |
| **A thread that has made five calls without a fault no longer pays the predictors.** Only its last call is kept, and they hear of it at the next fault. Threads that use lazy segments still pay. | The hooks were 5% of a profile of `requests-no-writes`. The release's own 0.9% stays. |
| Tried and taken back: a critical section got no proof until one in its segment had used a second page. That [cost a program 40% more misses](../bugs/late-proofs-cost-misses.md). | First proofs were 6% of a profile on 38 nodes, and each was made while its thread held the lock. |
| **A crowded agent takes no [nap](polling-and-naps.md) while a lock passes through its node:** from the question whether the next sleeper lives, or from the claim, until the holder's next call, and for 5 ms at most. | On 150 nodes, 70, against 56 to 57. With the rule for hot shards below, 61 and 69. |
| **A call is dated by its head's clock, whichever shard last showed that.** A node's first take on each shard had no date, so it counted as [on its way](three-hops.md) during every earlier post, and needed an offer and a claim. | On 150 nodes half of all takes had an offer, even with no hot set. On 38 nodes, offers fell from 0.15 a call to 0.04–0.07, with no rate to show for it on that busy machine. This matters only until each node has used each shard. |
| **A page is stored without a pass over its extent's runs,** and the union of all writers' pages is kept. | With every other page of an extent in use, replacing one took 12 µs, and takes 2.2. A full extent is unchanged, at 2.4. |
| A small message is one chunk in its stream, and a decoder of one chunk makes no iterator. A call makes one closure for its save, not two. | Each was under 1% of a profile, and was not timed alone. |

With all of them, a call on 38 nodes has 4.7 to 4.9 messages where it had 5.7 to 5.9, and 4.0 to 4.2 data packets where it had 4.8 to 4.9. Those runs had eight cores that lost a fifth of their time to the host, and their rates did not differ.
All the changes together were not timed on idle cores, nor was `mix` before them.

## What gained nothing on 150 nodes

| | Rate |
|---|---|
| no naps | 51 |
| naps of at most 0.5 ms | 57 |
| no nap on the members of a shard that takes over 1,000 steps a second | 56 |

## A turn that writes one page

Fifteen processes on five nodes and four cores took turns at 256 locks without pause. Each lock has its own page.

| µs of the agents' time | Without a write | With one | The write |
|---|---|---|---|
| as a [visit](short-critical-sections.md) | 187 | 458 | 270 |
| fetched and saved, with `pages.pin = false` | 160 | 555 | 395 |

| What the write needs | As a visit | Fetched and saved |
|---|---|---|
| messages | 3 datagrams | 6, of which three carry the page by TLS |
| system calls on the writer's node, beside the loop's own | about 20 | about 18 |
| wake-ups of the thread | 2, to stop and to go on | 1 |
| checksums | none | none, unless another process writes the page |

The fetched page's system calls are 8% of that run's profile: waking the thread, punching the hole, filling, protecting twice, and mapping. Its three frames are 6%, and the two directories 5%.
So a write is two or three more calls' worth of hops, and a fault. Nothing in it is large, and nothing large is spare.

## Not built, or not kept

| Idea | Why not |
|---|---|
| Encode each message into its link's buffer, and decode it in place. | All encoding, decoding and allocation were 9% of the plain agent's time, and part of that is the first touch of memory that would stay. |
| Save only the bytes that changed, in a datagram. | A frame with a page costs 1.3% of that run, and a datagram 0.9%. The node would also keep a twin of each page. |
| Let the sleeper's word stand for a strained sender's result. | It saves one message in twenty. The result would no longer bring its shard's horizon, and a silent sleeper would need a second timer. |
| Stay awake for a thread that has been handed a message, as for a lock. | Hot servers wait for naps too. It was tried only on the busy machine, where it showed nothing. |
| Fewer receipts among 150 nodes, where they are a tenth of all datagrams. | A receipt must beat the sender's time-out, so a lost packet would cost longer. Their share falls as the load rises. |

## A master's loop

In the simulator, with 1 ms a hop, a master's `msgrcv` and its `msgsnd` each take 2.08 hops once its node heads both queues (`counts-calls master 1`).
On six local nodes with 5 ms a packet and a very busy machine, each took 1.1 to 1.3 round trips at best. Before the heads had moved, which took 3 s there, a receive took 3.3.

A call returns only when two machines know of it, so [one round trip is the least](the-head-pledges.md#what-no-design-can-do). The imaging job's 10,800 calls on [150 machines](../measurements/where-the-time-goes.md) should now take about 24 s in place of 57. That was not run.
A receiver on neither end of the chain takes five hops, where the peer takes four.

## Tests

The scenario `strained-hand-over-takes-ten-packets` counts packets, and random runs take either way by bad luck. `first-take-is-dated-by-its-heads-other-shards` catches the planted bug `foreign-clock`.
`Relays`, `PageData` and `ASectionGetsNoProofUntilOneHasUsedASecondPage` are unit tests.
