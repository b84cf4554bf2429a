# Two drains at once left too few nodes, and both hung

Found in 0.4.0 by the model tester `operator`. On two of three nodes at the same moment, both drains were accepted. Neither could
end, and both nodes refused programs.

**Cause.** Each agent checked its own copy of the map, and the leader checked nothing.

**Fix.** The leader accepts only as many drains as leave enough nodes. The command waits for that acceptance, also with
`--no-wait`. The agent whose drain no longer fits withdraws its request, and says to add a node.

**Test.** `test_of_two_drains_at_once_that_leave_too_few_one_is_refused` in tests/cli/test_leaving.py.

**Cost.** `--no-wait` returns about 0.1 s later.
