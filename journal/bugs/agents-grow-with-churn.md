# Agents grew with each key space and each process

**Fixed.** No release had either leak.

In [a soak](../measurements/checking-0.6.0.md#the-soak) of 15 minutes on five nodes, an agent's private memory at six rests was 26, 33, 38, 40, 45 and 52 MB. Its descriptors and threads were level.
Resident memory cannot tell a leak from a fragmented heap. So we preloaded a library that kept a sample of the live allocations with their callers, and compared the rests of a second soak.

| What grew | Cause | In 200 s |
|---|---|---|
| Each shard's record of a key space's settings. Every shard has one for a space that has a quota or limits, or was restored. | `ShardSpaces::forget` existed, but nothing called it. With a default quota, every Slurm job would have left its records behind. | 3.8 MB |
| What `Sparing`, `Sweeps` and `Writers` know of each thread and process that has faulted | `Sparing::forget_thread` ran only when another process got the thread's id. The range of pids bounded this. | 0.6 MB |

## The fixes
A shard forgets a space's settings as it closes the space. If it still has objects of that space, it keeps the settings, or a `msgsnd` just before the queue's removal could pass the space's limits.
They then go when a neighbouring space is removed, since each closed range reaches from one living space to the next. We did not erase them with the last object, because a call may hold a reference to the limits then.

The cache now tells `Sparing` of a thread's end. A process is forgotten once its faulting threads have ended and it has left a segment, in either order.
Forgetting it with its last thread is simpler, but a program that starts new threads for each step would lose what the node had learnt of it.

With both, the six rests of a soak of 8 minutes gave 22, 25, 26, 26, 27 and 28 MB. Most of what still grew is `WorkingSets` and `ftok`'s records, which both have caps.

## Tests
Without the fixes, `SpaceSettings.ShardsDoNotGrowWithTheSpacesThatHaveGone` and `StrictSaves.ANodeKeepsNothingOfProcessesThatHaveEnded` fail.
