# A node whose `run_dir` was full lost the pages that it came back to hand over

**Found by** the model tester `t4-ops`. A runaway log filled the folder's file system. After a cut of 5 s the node was admitted again, could not write `limits/sem`, and its agent ended. Its written pages gave SIGBUS for good.

**Cause.** Each admission sets up for programs anew, and only four listed errors made the agent try again. Likewise, an error while it removed its old cgroups' records aborted it.

**Fix.** Once an agent has been through one incarnation, no error of that set-up ends it. It logs the error and tries twice a second, and meanwhile keeps its shards and its vote and hands its pages back.
A new agent still ends with the reason. An error while tidying up is only logged. The agent's other writes to the folder were read too, and each fails only its own request.

**Test.** `test_an_expelled_node_whose_run_dir_fails_hands_its_pages_back` in tests/cli/test_leaving.py.

**Cost.** An error that only a restart would cure, such as a deleted `run_dir`, now waits for the operator.
