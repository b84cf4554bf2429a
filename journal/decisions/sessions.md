# Sessions instead of call ids

## Problem
The starting design gives each call an id (incarnation, slot, sequence) and stores its result. That covers
request and reply. Listing the messages that a shard sends showed that many are not replies: offers to
sleepers, wake-ups, page recalls, deferred grants. Each would need its own numbering, its own resend after a
failover and its own rule for arriving late ("discard a grant older than the last invalidation").

## Options
None was measured: the choice is about where the logic lives.

1. **Call ids, and numbered grants and offers.** Two state machines and two node-side clients would each
   handle duplicates and reordering.
2. **One ordered session for each (incarnation, shard), with end-to-end retry timers.** The machines see
   exactly-once channels. But a timer cannot tell a lost 1 MB grant from one queued behind 100 others on a
   60 MB/s link, so it needs probe messages, gap reports and a retained log at each head. Pushed notices need
   acknowledgements too. At 1x load a session carries about one call a second, so almost none could ride on
   a later command, and the packet count would nearly double.
3. **The same sessions, over links that never lose a message while both ends live.** Acknowledgements are
   per peer, not per session, and ride on frames that flow anyway.

## Choice
Option 3. It works because a node id names one life of an agent process: a link never has to be reset, and
the only loss is a death, which ends in a new epoch. So replication has no retry timer and a head keeps no
log. A caller sends its unconfirmed commands again when the epoch changes, and a new tail sends every outbox
again. The outbox is the table of stored results.

Relaying fell out of it: a link that changes its route rewinds to the last acknowledged byte.

## What it costs
- A shard keeps a session for each node that ever called it: up to 1,000 small records, each with at most
  2 KB of notices that wait for an acknowledgement.
- A message from a node whose map is ahead cannot be dropped, since nobody would send it again. It waits for
  the map.
- Commands of one session are ordered even when the calls are unrelated. No command blocks in a machine (a
  sleeper is state), so this holds nobody up.

## A saving found on the way
A command that makes no notice needs no answer: a semop that goes to sleep, or the return of a read copy.
The caller just keeps it until a later delivery confirms it. One answer in 32 is forced, and one for every
large command, to bound what the caller keeps.

## Corrected later
A tail's delivery was first accepted whatever its epoch, since it is committed. The simulator showed why that is not
enough: the caller then acknowledges it to a head of the old epoch. Such deliveries now wait for the map.

## A wrong assumption: expulsion as one step for each shard
Each shard refuses an expelled node from its own step on, and that looked enough. A reading of the code found a
history that one machine cannot give: a node dies with a `msgsnd` in flight; one shard applies its undo; a survivor
gets the lock and finds the queue empty; then the queue's head, whose map is a few milliseconds behind, takes the
message. 100,000 simulated seeds had not shown it, as no workload compares a set with a queue. A unit test does.

Expelling in two phases (every shard refuses, then any undoes) would make each undo wait for the slowest of 3,072
shards, or for ever behind one that is unreachable. Instead the map version of the last expulsion travels with
answers and commands, like a Lamport clock, and a head holds a command until its own map has got that far. It
costs 8 bytes a message, and a wait only in the milliseconds after an expulsion.
