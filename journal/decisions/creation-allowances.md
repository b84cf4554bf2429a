# Creation allowances

## The problem
Every creation went home, to the [census](ids-and-limits.md) in shard 0, and home again: nine hops. Once shard 0 had lost
its copies, every creation in the cluster gave EIO, though the manual said that only that shard's keys would.

## Options
Only the last was built.

| option | why not |
|---|---|
| skip the census while shard 0 is lost | no limit at all then, and still nine hops |
| no census: shards hand each other shares, with the creator as courier | a courier's death strands a share, and near the limit creators take shares from each other for ever |
| lend on first demand only | with 1,024 shards, a job's 2,000 sets would meet a cold shard nearly half the time |
| **shards are born with an allowance; the census lends more and recalls it** | |

Half of each limit is dealt out at the start: 15 sets, 15 queues and 2 segments a shard. A shard that outgrows its allowance
asks as before, and the permit brings another such loan. The census already kept an upper bound for each shard, so an allowance
just raises that bound, and the recount that precedes ENOSPC is the recall. A creation now takes three hops
(`creation-takes-three-hops` counts them).

## The races
- **A loan on its way during a recall** would make the census refuse early or overshoot. The shard notes the ticket of its last recall
  and voids loans with earlier tickets. Its tally carries that number, so the census voids the same ones.
- **New loans during a recall** could send a large request round for ever. The census lends nothing for 10 s after it orders a recall.
  The clock decides only speed. A flag would have stuck when the recalling creator died.
- **A lost shard's allowance** cannot be recalled, and the recount would repeat without end. A shard that is missing from a recount is
  lost, so its loans are written off, and a reborn shard starts with none.

## Filling a space with private objects
Five spaces that each created 32,000 private sets and as many queues took twice as long as in 0.4.0. A profile showed three causes beside the cost of a call.

- The last quarter of a limit was never lent, so over a quarter of the creations took three commands. Private objects are dealt to the shards in turn, so their loans do get used, and now only a thirty-second is kept from them.
  Keys fall unevenly, so their creations still leave the quarter. Lending it would bring recalls sooner.
- The census summed all 1,024 accounts whenever one of them fell, which was 5% of the agents' time. It now subtracts.
- Choosing an id made 64 look-ups in trees, about 4%. One pass takes 2.5%.

| Three nodes on four cores of a busy machine | Seconds |
|---|---|
| before | 21.5, 25.6, 27.1 |
| with the first two changes | 17.8 |
| with all three, and other changes that made every call cheaper | 14.1, 16.9, 20.6 |

Each process now spends about 220 µs on a creation, and five of them share the cores with three agents. The profile is flat, and led by the scheduler.

## When shard 0 is lost
The creator takes its question to the next shard that is not lost, which starts ignorant, as a reborn census does. With 2,500
queues allowed on eight nodes, exactly 2,500 could be made after the loss. The limit can be inexact only around a loss: a permit of
the old census may still be on its way, or a stand-in may remember an earlier loss. An `IPC_PRIVATE` creation also steps past a lost home.

Shard 0 also holds the device numbers. Without it a node uses its own number for a file system that it has not yet asked about,
and warns, as it does after a rebirth. No call fails. While shard 0 is merely silent, that first `stat` waits, as does a
creation beyond its shard's allowance.

A limit under 2,048 objects gives no allowance, and every creation asks the census.
