# A failed move killed the other programs of its new node

**Found by** a model tester, who saw one child in some hundreds stay because "its copy was killed".

**Cause.** The warden took the agent's own children for the runners of guests. A moved child's runner is its template's child, so it was let in like a `keyspan run`. That had two effects.

- It shared a cgroup with every such runner of its node and key space, and with the jobs that had been started from the same cgroup. A runner kills its cgroup when its copy is refused or abandoned, or its stand-in is killed.
- In a named key space the child lost its origin's monotonic clocks, for those of the space's time namespace.

**Fix.** The warden asks the spreader, which lists its runners.

**Tests.** `test_a_child_that_is_killed_as_it_moves_takes_no_other_along` in `spread.fork_faults`, and `test_a_forked_child_keeps_its_clocks` in `spread.clocks`.

**Cost.** A cgroup for each moved child, as for any spread worker.
