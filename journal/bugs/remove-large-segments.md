# Removing many large segments hung the cluster

Found by the model tester `guards`.

## How it showed
600 unwritten segments of 2 GB went together, by an exit or by `keyspan space remove`. Agents spun in one turn of their loops and were expelled, one after another, as the work passed on. With 4,000, nothing had recovered after ten minutes.

## Cause
Each segment sent a `Free` to each of 2,048 shards, 32 at a time, and 32 more every 250 ms whether or not those had been answered. Finding a finished one scanned them all. Once a scan took 250 ms, the next batch was always due, and the loop never ended.

## Fix
One queue for the node, `Freer`, takes 64 segments at a time and sends each shard one command for them all. 32 commands are awaited at once, and a silent shard gives up its place after 250 ms. Fan-outs are ordered by when they are due.

## Tests and cost
`ManyFreedSegments` in `unit.pages` counts the commands. `Free` changed on the wire.
