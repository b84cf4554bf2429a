# Slurm's prolog gave up on a node that was joining or frozen

**Found by** the model tester `t3-ops`, with stand-ins for Slurm. The job's `keyspan run` waited for the node, and then failed because its space did not exist.

**Cause.** The prolog tried once, and a node that does not serve refuses at once.

**Fix.** It tries each second for five minutes while that is the reason. With no agent it still goes on at once.

**Test.** `test_the_prolog_waits_for_a_node_that_is_joining_but_not_for_one_with_no_agent` in tests/cli/test_slurm_scripts.py.

**Cost.** On such a node, jobs that have no use for Keyspan wait too.
