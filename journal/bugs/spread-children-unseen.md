# `pgrep -P` silently missed a spread worker's children

**Found by** a model tester. A script killed a wrapper and what `pgrep -P` gave, and the real program ran on.

**Cause.** The shim took a process's relatives to be on its node, and so gave no message.

**Fix.** For `pgrep -P` and its like, the listing gains the children of each pid in the arguments, and loses the witnesses. The pid's own node answers, or names the node where the worker runs. At first we gave only a message, and the program still ran on.

**Test.** The habit `a_workers_descendants_are_found_by_their_parents` in `spread.habits`.

**Cost.** One or two round trips for each pid, and a scan of `/proc` on that node, since many kernels lack `/proc/PID/task/TID/children`. Such a search waits for a silent node. `pgrep` reads `cgroup`, so the copy of a process has that too.
