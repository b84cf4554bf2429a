# What a call costs, and what did not make it cheaper

The guests and the method are those of [polling-and-previews.md](../decisions/polling-and-previews.md). The losing code is in
`c174879` and `e465b8d`, behind environment variables, and in `a2a9df2`.

## Where the time goes
With 64 callers of messages on 8 nodes (profiled on a busy guest), an agent spends 58% of its time in the kernel: 19% sending, 11% waking threads, 11% in
`epoll` and 6% receiving. Keyspan's own code is 20%, libc 9% and OpenSSL 9%. No function outside the kernel
reaches 3%. Sixty-four calls in flight over 56 directed links leave little to batch.

| second guest, a second | Keyspan | Valkey's best | target of 2x |
|---|---|---|---|
| `semop`, 64 callers | 117,000 | 59,000 (first guest, where Keyspan had 105,000) | about 1.8x |
| messages, 64 callers | 58,000 | 42,000 (first guest; 52,000) | missed |
| messages, 900 callers | 82,000 | 47,000 | missed |
| one hot queue | 37,000 | 14,000 | met |

The last two rows tried Valkey with 1 and 16 shards only.

## Attempts
| change | result |
|---|---|
| a spinning thread sends the wake signals | +3% `semop`, +8% messages with 64 callers; +32% with 900, and on the hot queue. It takes a second core for each agent |
| a second one makes the `send` calls | worse than the first alone in all four |
| a sleeping thread sends the wake signals, in batches (`a2a9df2`) | 72,000 against 75,000 messages with 900 callers; 80,000 against 91,000 on the hot set. Removed |
| tcmalloc | -4% to +15% in five throughput runs, from one run each. Not taken |
| huge pages for the heap | within noise |
| cubic for BBR, and a timerfd for `epoll`'s time-out | within noise |
| fewer bare TCP acknowledgements (`TCP_QUICKACK` off, forced at every fifth frame) | within noise on loopback. A sender with a small window could stall for 40 ms. Not taken |

The spinning thread is the only gain, and it was not shipped: programs need those cores, and a node with six
processes never has a batch to give it.

## The customer's load on 150 nodes of one machine is not held
| multiple | `semop` p50 / p99 from its scheduled moment | `semop`/s, of those asked | an agent's CPU |
|---|---|---|---|
| 0.1 | 1.1 / 2.1 ms | all | 6% |
| 0.25 | 1.4 / 10 ms | all | 11% |
| 0.4 | 11 / 250 ms | 21,000 of 24,000 | 14% |
| 1 (second guest) | falls behind | 34,000 of 60,000 | 15%; the busiest 46% |

The first three rows used 300 sets and 100 queues. At 1x the agents used 22 cores for 80,000 calls a second: 270 µs
a call, against about 70 µs on 8 busy nodes, for the same code. The profile has the same flat shape. Each agent
wakes for one message, probably with cold caches. The kernel's part alone, scaled to 1x, would take three quarters
of the machine, so no change to Keyspan's own code could meet a p99 of 1 ms there. The priority, the timerfd, huge
pages and delayed acknowledgements were each tried at this size, to no effect. An agent's 15% of a core at 1x is
missed too: it takes that much at 0.4x to 0.6x.

Packet counts at 0.2x, on a busy guest, point to what is left. For 84,000 data segments a second (three a call) there were about
60,000 bare TCP acknowledgements and 18,000 of the links' own receipts, each of which wakes an agent. Receipts
could wait much longer if a sender asked TCP what had been acknowledged before it probed.

The open storm, 2.07 million calls, took 13.6 s on the third guest against a target of 10 s. It runs at the
throughput above, so the same attempts apply. Sharing one request among identical `semget` calls was considered and
not built: a creator and a later opener can get different answers from the same arguments. Both guesses were
wrong: see [open-storm.md](open-storm.md).

Idle, on a busy guest, 150 agents took 0.5% of a core each and at most 24 MB. The busiest took 3.2%.

## Moving a shard to its user
A head asked the council to hand its shard to any node that sent three quarters of its last 64 commands.

| idle cores, a second | fixed | moving |
|---|---|---|
| 8 callers, each on its own sets (6 s, the moves included) | 66,000 | 84,000 |
| the same on queues, messages | 30,000 | 45,000 |
| one caller for 3 s, then 64 on all nodes: the first phase | 11,000 | 10,000 |
| the second phase | 101,000 | 90,000 |

| 8 cores of an overloaded guest; three alternating runs of 5 s; messages a second | fixed | moving |
|---|---|---|
| 8 callers, each on its own queues | 5,400 to 6,400 | 5,900 to 6,300 |
| 64 callers on shared queues | 12,700 to 13,900 | 14,700 to 15,600 |

The last row is unexplained: shared queues should ask for no move, and the moves were not counted.

Moving wins when one node owns an object and calls it flat out on idle cores. Placement stays fixed all the same. The customer's
sets are shared by every node, and a queue has senders elsewhere. A phase in which one process sets things up draws
shards to its node, just before everyone needs them. And every moved shard may add a pair of nodes whose loss
together loses objects: up to 1,024 pairs beside the 300 or so that 150 nodes have now.

## Costs that could grow
| third guest | small | ten times that |
|---|---|---|
| attach and detach, 25 and 256 MB | 1.2 ms | 1.1 ms |
| fork and wait with that attached | 4.4 ms | 17 ms |
| GETALL, 3,200 and 32,000 | 119 µs | 268 µs |
| typed `msgrcv`, 1,600 and 16,000 deep | 60 µs | 61 µs |
| `ipcs`, 3,000 and 30,000 sets | 0.23 s | 2.3 s |
| waking 90 and 900 sleepers | 2.5 ms | 18 ms |
| a post and a take, past 90 and 900 sleepers that want more | 210 µs | 199 µs |
| a send past 90 and 900 receivers of lower types | 162 µs | 60 µs |

The last two were linear in the sleepers. A set now knows the least that any sleeper wants of each semaphore, and a
queue the highest type that any receiver takes. `keyspan run` took 12 ms, and 900 exclusive creates 20 ms.
