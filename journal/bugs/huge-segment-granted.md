# `shmget` granted a segment far larger than the cluster

**Found by** a model tester. A program that halves its request until it fits got 64 TB, where the bare kernel gave 64 GB. It would later have got SIGBUS.

**Cause.** Only a key space's quota bounded a segment. By default Linux refuses one that exceeds memory and swap, unless it has `SHM_NORESERVE`.

**Fix.** The caller's node marks a request that exceeds its machine's memory and swap, times the number of nodes, divided by `copies`. That factor is never below 1, and `vm.overcommit_memory = 1` turns the rule off, as on Linux.
The home gives ENOMEM if a marked call would create a segment and lacks `SHM_NORESERVE`. A get of an existing segment is not affected.

| Other bound, not built | Why not |
|---|---|
| The agents' budgets | Three small agents would refuse a sparse segment that their machine's kernel grants. |
| One machine's memory | A cluster can hold more than that. |
| The sum of the members' real sizes | The map lacks them, and shards are divided evenly whatever the sizes are. |

**Tests.** The first two in tests/clients/test_sizes_and_slots.py, which also run on the bare kernel. Both failed before. Two of the guards' clients that ask for a terabyte or more now pass `SHM_NORESERVE`.

**Cost.** One `sysinfo` for each `shmget`. As on Linux, a segment that is granted may still not fit beside others.
