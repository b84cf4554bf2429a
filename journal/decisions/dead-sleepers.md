# Keeping a lock from a dead machine that only slept on it

## The problem
A `SEM_UNDO` lock passes in three hops because its offer is [firm](handing-over-to-sleepers.md#locks-can-the-claim-be-skipped): the sleeper goes on without a word to the home. The home cannot tell a node that died before the offer from one that took it and was then cut off.
So it must wait for the expulsion. A busy lock goes round all its sleepers well within the 250 ms that suspicion takes, so nearly every crash stalled it for 3 s.

No design removes that altogether. Whenever a node dies between its last word and the result, the home must take it for the holder. The task is to make that span short without adding a hop.

## What we tried
As it makes an offer, the home asks the next sleepers' nodes whether they are alive. One that has answered gets a firm offer. Any other gets an assured one, which takes four hops and lapses at suspicion.
Either kind is exact, so nothing but speed rests on the answer. We varied how many turns ahead it asks. With none, no offer is firm.

| | A turn, in round trips | Crashes that stalled it for 3 s | Turns in which a crash does, by reckoning |
|---|---|---|---|
| always firm, as before | 1.70; 1.73 | 9 of 11 | all within 250 ms |
| never firm | 2.22; 2.33 | 0 of 5 | 0.5 |
| ask one turn ahead | 1.86; 1.73 | 1 of 5 | 1.3 |
| **ask two turns ahead** | 1.59; 1.68 | 2 of 5 | 2.3 |

Turns are medians from `bench/programs/run calls-contended-lock --repeats 1 --length 0.6 --nodes 8 --delay-ms 1`. Crashes are from `bench/failover sleepers`, with 48 processes on 8 nodes, and leave out those in which the dead node was the last to get the lock.
All ran on four cores of a machine at a load of about 100. The other stalls took 207 to 308 ms.

One turn ahead leaves the answer one hop of slack, and none if the holder is on the chain, so it is often late. We chose two, the only one that kept the lock's speed.
With sleepers spread over *N* nodes, about 2.3 crashes in *N* should then stall a busy lock: 29% with 8 nodes, and 1.5% with 150.
On 24 nodes, 1 crash of 14 did, and the others stalled it for 172 to 303 ms. With turns of 100 ms on 8 nodes, the longest of five took 385 ms.

A question costs two packets and one command a turn, beside three commands. A sleeper that arrives among the first two of its line is not asked, since its call is its word.
Word is good for 50 ms and four round trips. After a longer turn the offer is assured, which costs one hop, so a lock that is held for long is not at risk at all.

## What failed
Word was at first good for a fixed 50 ms. With hops of 10 ms, one slow turn then made the next answer too old, and the lock stayed at 4.1 hops a turn for good.

## Other waits
- A message that is offered to a dead receiver passes on at suspicion. The latest one in the runs above took 328 ms, so queues needed no change.
- Whether a call must wait for a suspect was judged by the adjustments of all other processes, a leftover of inquiries. Living nodes' ends are held, so now only the suspects' count.
- A lone take or wait for zero that no suspect's undo could let through now fails or times out at once.
- `GETPID` and `IPC_STAT` still wait for a suspect that has adjustments, since its undo sets the pid and the time.

## Tests
`lock-passes-a-dead-sleeper` in the simulator tries three kinds of lock and five places in line. `firm-offer-to-a-dead-node-is-taken-back` covers the span that is left, and `contended-lock` still demands three hops.
`hand-over-takes-four-hops` now demands three only of a sleeper that has just arrived. `Suspects` in `unit.sysv` has the other waits.
