# `ps -p` listed a spread worker twice on its own node

**Found by** a model tester.

**Cause.** The listing of `/proc` gained every pid of another node's range that the arguments named.

**Fix.** It gains no guest.

**Test.** The habit `ps_lists_the_worker_once` in `spread.habits`.

**Cost.** None.

## Its parent was 0
The same watchdog still took its master for dead, since the worker's real parent is its runner, outside the node.

**Fix.** The runner notes the parent in the worker's mark, and the shim writes it into `stat` and `status` as they are read. The test is the habit `proc_shows_a_workers_parent`.

**Cost.** One `stat` when such a file shows no parent.

A model tester showed that a shell then sought back too far in the longer `stat`, so `lseek` allows for that.
We did not use a copy from the agent, whose time of birth would differ from the one in `/proc/self/stat`.

**What is left** is part of `spread-stand-in-shows`. A read that starts inside the file still gets 0, as a shell's `read` of `status` does. So does a static program that makes no System V call.
