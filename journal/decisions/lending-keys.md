# Lending the key table

## The problem
Copies of one program open the same keys in the same order. Each get took three hops, at a home that every other node was calling at that moment.
On 150 separate machines, opening 2,300 existing keys took 36 s, and 53 s if every process also created what it did not find.
[Sharing a node's identical gets](../measurements/open-storm.md) had removed only the duplicates within a node. A serial program cannot beat 2,300 round trips unless its own node answers.

## The design
A node whose programs find 32 different objects, with no gap over 250 ms, asks every shard for that key space's keys. For 3 s it then answers gets of those keys itself.
A loan never says that a key is absent, so a creation is still one step and recalls nothing. The code is in `src/core/sysv/loans`.

One rule keeps it exact: while a loan is out, the shard does nothing that would change its answers. Such a command waits whole, with no effect, until every loan of that shard and space is back or over.

| Case | What happens |
|---|---|
| `IPC_RMID`, `IPC_SET`, `sem_unlink` | They recall, if the object is lent and the caller may change it. The check is made just before the change, since a call can first wait behind an offer and its key be lent meanwhile. |
| The waiting caller is killed, or its node expelled | The call is dropped, with no effect. |
| A space is removed, its `semmsl` changes, or a restore begins | These recall too. Linux checks `semmsl` even for a set that exists. |
| A restore is under way, or a reborn shard does not yet know which spaces are removed | Nothing is lent, since both can end by removing objects. |
| A shard is lost | The node drops its loan. The council gives rebirth only once every node knows of the loss. |
| A new head | It counts each term afresh on its own clock. |
| A frozen borrower | Its agent still returns the keys. |
| A dead or cut-off borrower | The change waits for the term or the expulsion, whichever is first. The borrower stops answering 225 ms after its last lease renewal. |
| Any node is expelled | A borrower that knows of it drops its loans. Otherwise a program could see a process dead, then find a key, and then see that process's removal take effect at a head with an old map. |

Renewals normally come every 500 ms, which is too seldom for that 225 ms. So a node that is using loans renews about ten times a second, through its relay.
A shard has no timer, so it asks its keeper to call back when the last term ends. Without that, an idle shard would keep old loans for ever, and a failover would make them young again.

## Options

| Option | Verdict |
|---|---|
| Cache single keys | Not built. A node's processes miss together, so it saves almost nothing. |
| Loans with no term, which last until they are returned or the node is expelled | Not built. It needs no clocks, but returning costs 1,024 commands a node, just as the job begins its real work. |
| End a dead borrower's loan at its suspicion | Not built. A node's map may skip the version that suspected it, so the shard cannot know that it has stopped answering. |
| Keys made later join only the next round of loans | Built. It gains nothing in a storm that creates as it goes. |
| They come with the answers to a node's own misses | Built. |
| **They go to every borrower, once two gets have found them** | Chosen. |

These are single runs in the simulator, with six processes a node, a round trip of 2 ms, 50 µs for each packet, and 100 µs between a process's gets. Every process opens or creates 2,300 keys. Creation is serial, so the floor is about 7 s.

| New keys come | 150 nodes | Packets a node | Six nodes 8 ms further away | 100 µs a packet, and 300 on six nodes | 1,000 nodes, 1,000 keys |
|---|---|---|---|---|---|
| in the next round | 9.1 s | 72,000 | | | |
| with answers | 8.0 s | 22,600 | 10.0 s | 11.0 s | 5.5 s |
| to every borrower | 8.4 s | 18,700 | 8.5 s | 12.9 s | 5.9 s |

I expected answers alone to gain little, since a shard knows only its own keys. That was wrong: the answer also serves the node's other processes, which stops the pile-up. But a distant machine then falls behind until its next round,
and a job waits for its last process. Rented clusters have had such machines, so new keys go to everyone.

## What it gains
The simulated runs have the settings above. The real ones have 8 nodes and 48 processes on four cores of a busy machine, with 1 ms added to each packet. Each figure is one run.

| 2,300 keys | Without loans | With |
|---|---|---|
| all open existing keys, twice; 150 simulated nodes | 9.2, 9.2 s | 0.77, 0.61 s |
| packets that a node handles then | 79,000 | 2,000 |
| the same on 1,000 simulated nodes | | 1.8, 1.1 s |
| the same on 8 real nodes | 12.0 s | 1.2 s |
| all create as they go; 8 real nodes | 12.2 s | 10.4 s |
| each then removes its share, after either storm | 0.56, 0.44 s | 0.52, 0.55 s |

What is left is serial creation, at three hops a call. One process creates and sets up these objects in 14.7 s on 150 simulated nodes, and 17.8 s on 1,000.
The simulator never showed the 53 s of the separate machines, where processor time is stolen, so only a run there can say what that storm gains.

A loan also gives EEXIST and EACCES. At first it gave only successes, which left out programs that try an exclusive creation before each plain get.

## What it costs
A round of loans is 1,024 commands from each node. A removal of a lent object takes three more hops, and two packets for each borrower. Four rules keep short-lived objects out of that:

- Creations are not misses, and an object that the node itself removes stops counting as one.
- An object made during a loan is lent only at its second get.
- A node that gets five recalls with few hits between them returns all its keys.
- After two rounds in a row that did not pay, it borrows nothing for 3 s, then 9, 27 and 30.

The worst case that I found is an object that three other nodes open and its creator then removes, again and again. 22 of the first 1,000 removals waited for a recall (`short-lived-objects-are-seldom-lent`).

On three real nodes, one process on each made 24,000 gets. The machine was too busy for times, which varied by a factor of two, so these are the bytes that the agents sent.

| Each process | Without loans | With |
|---|---|---|
| creates, opens and removes a new key each time | 20.8, 20.9 MB | 20.7 to 21.4 MB |
| opens or creates one of 200 shared keys, and removes it one time in 3 | 26.0, 26.8 | 27.1 to 28.9 |
| one time in 30 | 17.0, 17.1 | 17.3 to 17.9 |
| one time in 300 | 16.1, 16.2 | 4.8 to 16.3 |

The second row's runs lasted 3 to 6 s, so they mostly show the first rounds, before the rests grow.
One run of the last row took 34 s, where the others took 2 to 3. I found no cause. The load average was about 100, and in 15 later runs that timed every call, none took over 66 ms.

## Checks
`loans_test.cpp` has the table's rows that need no clock, and `src/sim/loan_scenarios.cpp` the terms, cuts and failovers.
In random runs the key workload opens enough keys to borrow. 2,200 seeds passed, and the planted bug `no-recall` failed 20 of the first 113.
On five real nodes, a removal waited 2.8 s for a borrower that had crashed, and 3.2 s for one that was paused or cut off. The cut-off node answered its last get 0.18 s after the cut.
