# Waiting for lost pages, and giving them up

## The problem
A cut of 5 to 10 s expels a node. Its pages came back at the heal, but programs that touched them meanwhile had died of SIGBUS.
After a real crash, the only remedy was to remove the segment.

## Waiting
A refusal names the page's holder. While that node is in the map and not forgotten, its memory may exist, so the cache puts
the fault aside and asks again every 100 ms.

- **Not in the shard's queue.** A shard has no timer, and knows of expulsions but not of restarts. An open request to write would
  also hold up the node's releases.
- **One deadline for each holder, not for each access.** A dump of 1,000 lost pages would otherwise wait 1,000 times.
- **A setting of each node.** The cluster's settings are in the council log, whose format is released.
- **30 s** covers a switch's failover and the rejoin. The price is that a machine that stays dead gives SIGBUS 30 s later than
  before, unless an operator says `recover forget`.

## Clearing
`ClearLost` ends the lost loans in one step of each shard. A hand-back applies only to a lost loan, so a late holder changes
nothing. At a shard that was lost whole and accepted, it lets the segment begin again as zeros.

`clear-pages` and `dump` run as ordinary programs on a node and attach the segment. That needs no new permission check, and the
admin socket stays root's. Whoever may write a segment could already zero all of it.
