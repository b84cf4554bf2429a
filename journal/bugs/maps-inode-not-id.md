# The inode in `/proc/PID/maps` is not the segment's id

**Found by** a model tester. **Open, and not attempted.**

**Cause.** A segment is a memfd, whose inode number the kernel chooses. Only the kernel's own `shmget` sets that number to an id.

| Option | Obstacle |
|---|---|
| Back each segment with a real one, made under `shm_next_id` | It replaces the pager's storage, which needs descriptors that it can pass and punch. |
| Rewrite `maps` and `smaps` as they are read | It covers only readers inside Keyspan, and each must ask the agent which id an inode stands for. |

Either is possible. Neither would make the search right, since it also misses the processes of other nodes (`listings-miss-other-nodes`).

**Test.** `test_the_inode_in_maps_is_the_segments_id` is expected to fail.
