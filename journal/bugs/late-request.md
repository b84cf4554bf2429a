# A request that came after its segment's free aborted the agent

Found by the model tester `pages`, as `late-request` (beside a crash) and `late-request-no-fault` (short jobs that are killed).

## How it showed
A job whose segment was marked `IPC_RMID` was killed, and its agents aborted at `grant.fresh == grant.pages - holding.held`. During a repair those were a second and a third crash: in 4 trials of 10,
hundreds of shards and up to 39 of 200 sent messages were lost.

## Cause
A node with a read copy asked to write it, and its process ended. The segment's keeper sent `Free`, on another session, and that reached the page shard first. The request then made a new record, which knew of no copy, so the
grant called the page fresh. The node still had its copy, because a detach keeps the pages that are asked for.

## Fix
The node works out which granted pages are new to it, and leaves its other copies alone. Nobody can read them: the segment is gone. It still checks the direction that would give wrong data, a shard that counts on a copy which the node lacks.

The first plan was to relax the check only for a detached segment. That is not enough. `MADV_REMOVE` keeps a segment attached after its process has ended, and a page shard can hear of an expulsion later than the segment's home does.
A tombstone at the shard would work too, but nothing says when it may go.

## Tests and cost
`FreedPages*` in `unit.pages`: two fixed orders, and 200 seeds that put the free anywhere among the faults of three nodes. All three abort without the fix. It costs nothing.
