# Listing only the slots in use

## The problem
A slot's number ends in its object's shard, so 2,300 objects spread over about 10,000 slots. For each file of `/proc/sysvipc`, the agent made three surveys of all shards to learn the last slot,
and then asked for every slot below it, 64 at a time. With a round trip of 2 ms, `ipcs` took 1.3 s.

## The choice
One survey now names the slots in use, and the agent asks for 1,024 of them at a time. Segments still go 64 at a time, because each can need a word from every node that maps it.
As on Linux, a listing has every object that existed throughout it.

The shards could have sent the statuses with the survey. But a status must wait behind open offers, suspected nodes' undo and recounts of mappings, and ordinary calls already do all that.

| `ipcs` of 2,300 objects, with a round trip of 2 ms | Before | After |
|---|---|---|
| 8 real nodes on a busy machine, two runs | 1.39, 1.32 s | 0.13, 0.11 s |
| its commands on 150 simulated nodes, at 50 µs a packet | | 0.12 s |
| on 1,000 | | 0.42 s |

## What stays slow
A program that walks the slots itself, as `ipcrm -a` does with `SEM_STAT`, still takes three hops for each empty one. That is about 15,000 round trips for these objects. None of the remedies is both exact and free for creations.

| Option | Why it was not built |
|---|---|
| Answer EINVAL on the node, from the survey of the program's `SEM_INFO` | An object may have been made in that slot since, and the program may have heard of it. |
| Lend the emptiness, as [keys are lent](lending-keys.md) | Every creation would have to recall it, and would wait for a walker's dead machine. |
| Number the slots densely | Each creation would need a second step, at one shard for the whole cluster. |
| Let each node number them densely at `SEM_INFO` | An index would mean different objects on different nodes, and would no longer follow from an id. |

`keyspan space remove` removes a job's objects in parallel.

## A walk over the first `used_ids` indexes

A model tester found a program that tries only as many indexes as `SHM_INFO` counts objects. It finds next to nothing here, and that stays a difference in [the reference](../../docs/reference.md#ids-and-limits).

Such a walk is not right on Linux either, which hands out indexes in rotation. After five segments had been made and removed, it found 0 of the next five on the bare kernel. So it works only where no object has ever been removed.
A walk up to the index that `SHM_INFO` returns finds all five on both. `test_a_walk_must_go_to_the_highest_index_as_on_linux` shows both.

One more way was weighed: each process could number the objects densely when it calls `SHM_INFO`, and keep those numbers. That would break programs that are right today, which take an index from an id or from another process.
