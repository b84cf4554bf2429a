# `doctor` found nothing wrong with a bad `run_dir`

**Found by** the model tester `t3-ops`. With a `run_dir` that a user owned, the agent served but every `keyspan run` failed. With one that a group could write, the agent refused to start. `doctor` passed both.

**Cause.** The agent looked at the folder's mode and not its owner, and `doctor` at neither.

**Fix.** Both use one check of owner and mode. For an agent that does not start for another reason, such as a damaged `council.log`, `doctor` points to its log, which has the remedy.

**Test.** `test_a_run_dir_that_the_agent_refuses` in tests/cli/test_doctor.py.

**Cost.** None.
