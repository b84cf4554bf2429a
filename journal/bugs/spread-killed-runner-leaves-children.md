# A spread worker's children outlived their runner and their job

**Found by** a model tester, who sent SIGKILL to the runner on a worker's node. The master saw the worker die, and its children went on writing after the whole job had been killed.

**Cause.** Only the runner killed the worker's cgroup, and only the worker had a death signal.

**Fix.** The agent kills that cgroup when the runner's socket breaks.

**Test.** `test_a_workers_children_end_with_its_runner` in `spread.suite` found a child's lock still held without the fix.

**Cost.** None.
