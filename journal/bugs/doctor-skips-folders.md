# `doctor` found nothing wrong with a bad `run_dir` or `data_dir`

**Found by** the model tester `t3-ops`. With a `run_dir` that a user owned, the agent served but every `keyspan run` failed. With one that a group could write, the agent refused to start. `doctor` passed both.

**Cause.** The agent looked at the folder's mode and not its owner, and `doctor` at neither.

**Fix.** Both use one check of owner and mode. The same tester showed that a `council.log` of zeros stops the agent, and at first `doctor` only pointed to the agent's log. Now, if no agent answers, it reads `council.log`
with the agent's own code. It also reports a `data_dir` that cannot be made, or whose disk does not answer in 10 s.

**Tests.** `test_a_run_dir_that_the_agent_refuses` and the two that follow it in tests/cli/test_doctor.py.

**Cost.** None.
