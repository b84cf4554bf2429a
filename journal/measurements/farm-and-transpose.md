# Where the farm, the transpose and a ring spend their time

None of the three meets its goal. This entry says what was mended, and what stops each.

## Before and after
The two builds took turns on an idle machine with 32 AMD EPYC cores. They differ by other changes too, above all cheaper short proofs, and the later one ciphered its own TLS records.

    bench/programs/run farm transpose --seed 89 --repeats 1

| Times the kernel | dbe3bd85 | After | Goal |
|---|---|---|---|
| farm | 5.2, 5.2, 4.8 | 3.3, 3.2, 3.1 | 1.4 |
| farm, lazy | 4.9, 4.4, 4.2 | 3.0, 2.9, 2.8 | 1.3 |
| farm with 2 ranks a node, at half length | 3.0, 2.7, 2.8 | 2.0, 2.3, 2.2 | |
| transpose | 8.7, 9.1, 8.7 | 4.4, 4.4, 4.4 | 2 |
| transpose, lazy | 4.5, 4.6, 4.6 | 2.4, 2.6, 2.4 | 1.5 |

All other figures here come from traces and profiles on four cores of a machine with a load average of 50 to 280. Their counts are sound, and their times are not.

## The farm
The seed explains much of why it was 5 times the kernel in one run and 2 in another. Seed 89 draws short hits, so each worker locks, adds to two or three pages and unlocks after every 1.5 ms of computing, and 21,500 times in all.

| Cause | Mended |
|---|---|
| Each hit paid for a proof on another thread, which took as long as the grant. | Short proofs run on the agent's loop. |
| Half the hits waited for the recall of the last writer's copy. | [Pages are dropped at the unlock](../decisions/short-critical-sections.md). |

A hit is now four trips to a shard: the lock, the write right, the save and the unlock. Its loop reads private memory, so it cannot run at the shard. A lone `semop` takes 0.12 ms on that machine, so those trips alone would give 1.3 times the kernel.
A hit in fact adds 1.8 ms with 2 ranks a node, and 3.6 ms with 6. The second figure is 0.92 ms of each agent's time for each of its node's hits, so we take the agents' loops to be full, though we did not measure that there.
The goal would need 0.4 ms. In a profile no part stands out: a hit is 10 messages, and the page shards themselves take 8% of the agents' time.

## The transpose
Each rank reads a few hundred bytes from every row, so it uses every second page of the matrix.

| Cause | Mended | Effect in 7 steps |
|---|---|---|
| Each of those pages was filled, mapped and punched out with a system call of its own: 121 calls and 0.45 ms for each extent that a rank mapped. | Gaps of up to 2 pages are fetched too, and gaps of up to 24 are mapped. | Mapping took 0.19 ms a fault, in place of 0.43. Fetching the gaps cut misses from 1,996 to 1,596. |
| Losing the page at a slab's edge cost a proof of the whole slab. It spared no other miss, so proofs then rested while the next sweep missed page after page. | A thread that has lost only an end of its run asks for no proof. | Proofs fell from 1,472 to 1,065. |
| A rank that reaches the barrier saves the pages of its neighbours that still work, and they must prove them again. | Not here. | Each page was still saved 2.4 times a step. |

Pages set the floor. Every node needs nearly every page of the 18 MB matrix in each step, so 4.4 times the bytes that must cross do so even with lazy saves. Those are 64 MB a step, or 14 MB into each node and as much out,
against 38 ms of computing. At the 1 GB/s that a node moves pages, the floor is about 1.7 times the kernel.

## Earthworm's ring
A small driver wrote packets of 464 bytes through Earthworm's own `tport_putmsg`, and read them on another node every 100 ms. Every packet arrived intact.

| | Round trips a packet | Packets a second, with 2 ms added to each hop | In a calm spell on loopback |
|---|---|---|---|
| default | 5 | 30 | 0.68 ms a packet |
| lazy | 3 | 42 | 0.43 ms a packet |

The writer heads both shards, so each trip is two hops. By default it waits for the lock, for the header's page, for the packet's page, for their save and for the unlock. The packet's address comes from the header, so no proof can name its page in advance.
The goals of 2,500 and 5,000 packets a second would need 80 and 67 µs for each trip, with the faults and calls between them. A bare call to a shard that the node heads took 50 to 100 µs in those traces.

## A stall that was not explained
One run of `pipeline` on a delayed network, which usually takes 1 s, was stopped after 20. Several clusters shared its four cores, and one predictor was switched off. It did not happen again in 122 like runs.
