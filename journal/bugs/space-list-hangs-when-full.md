# `keyspan space list` gave no answer while a repair found no room

**Found by** the model tester `t4-ops`. Two of four machines died, and the second repair did not fit. `space remove` cures that, but the list of what to remove timed out.

**Cause.** The list waited without limit for every page shard to count its pages, and a shard that lacks a copy is silent.

**Fix.** The count waits 10 s. A space with silent shards shows what the others counted, marked `+`, and `--json` gives `silent_shards`. `shmctl` and `ipcs` still wait, since their numbers must be exact.

**Test.** tests/cli/test_full_cluster.py. The list timed out before the fix.

**Cost.** A shard that takes more than 10 s to fail over makes the figure partial. The list still waits if a shard of *objects* has no room, as `ipcs` does.
