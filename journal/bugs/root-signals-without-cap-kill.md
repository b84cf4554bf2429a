# Root without `CAP_KILL` could signal anyone on another node

Found by a model tester.

**Cause.** The process that delivers another node's signal took the sender's user ids, and relied on that change to drop the agent's capabilities. For root nothing changed. A spread worker's stand-in did the same.

**Fix.** Both do without `CAP_KILL` unless the sender has it.

**Test.** `test_root_needs_its_capability_to_signal_another_users_process`. The stand-in's part has no test.

**Cost.** Three system calls for each such signal.
