# Ids and cluster-wide limits

## Ids
An id must name its shard, so that a call goes straight home. Linux's 15 bits of slot would leave 32 slots in each
of 1,024 shards, and keys do not hash evenly: with the default 32,000 sets, nearly half the shards would refuse too
early. So a slot has 18 bits (256 a shard) and the sequence 13. The `*_STAT` commands take a slot or an id, but a program
that computes `id % 32768` gets the slot only while its shard holds at most 32 objects of the kind.

A shard takes its lowest free slot, which keeps a walk over the slots short, and raises its sequence at each creation.
Thirteen bits alone would repeat an id after 8,192 rounds of creating and removing one key, so each wrap also moves the
first slot tried: 2 million rounds, against Linux's 4 million. A shard born again after a loss starts its sequence at
a place derived from its epoch. That makes an old id unlikely to come back soon, not impossible.

## Limits
ENOSPC must come exactly at the limit, though shards cannot talk to each other and creators die at any point.

| option | why not |
|---|---|
| a fixed share for each shard | 4,096 segments over 1,024 shards is 4 each: false refusals at once |
| count all shards at each creation | 1,024 commands a creation |
| a counter, raised before creating and lowered after removing | a death between the two steps leaks for ever |
| reservations owned by the creator's node | at its expulsion nobody knows whether the object was made |

These were reasoned, not built. What was built is a **census** in shard 0 that holds only an upper bound. The home
gives the creator a ticket and its own tally; the census adds the ticket to the newest tally it has of that shard,
and forgets the ticket when a later tally shows it settled, one way or the other. Nobody reports removals or deaths.
When the bound reaches the limit, the creator fetches tallies from every shard, and only then can it be refused.

In 0.3.0 every creation went to the census, at three round trips, and all failed with EIO once shard 0 was lost.
[creation-allowances.md](creation-allowances.md) says how that ended. Calls that race for one key
wait at its home while one of them goes to the census, so 900 exclusive creates send it one command (a unit test
counts them). If that creator's node is suspected, the next takes over.

One cost remains: at the limit, each attempt to create surveys all shards.
