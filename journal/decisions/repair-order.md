# Repairing page shards without stalling misses

## Problem
Nothing may be confirmed on one machine, and a grant is a confirmation. After a crash, a 4 GB segment on
4 nodes leaves 2 GB to copy, which takes over 30 s at 60 MB/s. Misses must resume in a second.

## Options
1. **Activate the directory first and fill in the data behind it.** Misses resume at once, but a chain member
   can then be active and incomplete. The council would have to know that, choose sources by it, and keep old
   copies until the fill ends. That is a second repair protocol for one kind of shard. Not built.
2. **Many small shards, copied whole, in order of demand.** With 2,048 page shards, 4 GB is 2 MB a shard:
   33 ms at 60 MB/s, by arithmetic.

## Choice
Option 2. A source copies object shards at once, then page shards with 4 MB in flight. A caller that waits
for a moving shard tells its source (`Hurry`), and that shard goes next. A shard is sealed only when its turn
comes, so a planned move (a join or a drain) stops each shard for one copy's time only.

## Who counts as waiting
At first, any unconfirmed command hurried its shard. But a command with no answer, such as a drop, stays unconfirmed while its node is idle. The node that had loaded a model asked for 820 shards, and the waiting
nodes for 32, so a write waited for nearly the whole repair: 6.8 s of 7.3.

Ignoring commands older than 1 s cures that case, but forgets a real wait that is older. So the sender says of each command whether anything waits for it, and the cache names the shards on which a thread's fault waits.
With 1 GB behind 500 Mbit/s in all, the longest write then took 1.1 s of a repair of 7.4 on busy cores.
With 2 GB behind 1 Gbit/s it took 0.65 s, and 0.63 s beside 5,000 calls and 2,000 reads a second. An inspection, as by `keyspan status`, hurries nothing either.

A window of 1 MB for unawaited copies, for eight copies after each awaited one, was built and gained nothing: 0.66 and 0.69 s.

## Limits
The wait grows with the data: 400 GB of segments make a shard 200 MB. And a program that touches every
broken shard at once waits for the whole repair, since every shard is then urgent.
