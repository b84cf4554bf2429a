# `pgrep -P` silently missed a spread worker's children

**Found by** a model tester. A script killed a wrapper and what `pgrep -P` gave, and the real program ran on.

**Cause.** The shim took a process's relatives to be on its node, and so gave no message.

**Fix.** It gives the usual message if a pid is a stand-in's. The listing still has the witness in place of the children, which is part of `listings-miss-other-nodes`.

**Test.** `test_a_search_for_a_workers_children_says_that_it_misses_them` in `spread.placing`.

**Cost.** None.
