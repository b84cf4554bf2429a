# The inode in `/proc/PID/maps` is not the segment's id

**Found by** a model tester. **Open.**

**Cause.** A segment is a memfd, whose inode number the kernel chooses. Only the kernel's own `shmget` sets that number to an id.

**What was tried.** A script outside Keyspan made a real segment under `shm_next_id`, opened it through `/proc/self/map_files`, and removed it. That descriptor could be mapped and punched, and `maps` showed both Linux's name and the id.
But it cannot be sealed: `F_ADD_SEALS` gave EPERM, and `ftruncate` emptied it. Programs get that descriptor, so any writer could drop pages behind the agent's back, and cost other users' processes SIGBUS.
Such a file is also on the device that all memfds share. The agent knows a mapping by its device and inode, which would no longer be unique.

The other way is to rewrite `maps` and `smaps` as they are read. It is possible, and was not built. It covers only readers inside Keyspan, and their search would still miss other nodes' processes (`listings-miss-other-nodes`).

**Test.** `test_the_inode_in_maps_is_the_segments_id` is expected to fail.
