# `ps -p` listed a spread worker twice on its own node

**Found by** a model tester.

**Cause.** The listing of `/proc` gained every pid of another node's range that the arguments named.

**Fix.** It gains no guest.

**Test.** The habit `ps_lists_the_worker_once` in `spread.habits`.

**Cost.** None.

**What is left** is part of `spread-stand-in-shows`. There `/proc` shows 0 as the worker's parent, and elsewhere `pgrep -P` finds the witness in place of its children.
