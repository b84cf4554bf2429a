# Workers stayed at home beside machines with less memory

**Found by** [a run on 150 machines](../measurements/where-the-time-goes.md#what-failed), whose master had twice the memory of the rest.

**Cause.** Linux sets the default limits on processes and pending signals from a machine's memory. An agent without CAP_SYS_RESOURCE could not raise its own to the master's, so every worker stayed, with a line.

**Fix.** Both limits count what a user has on one machine. So a worker keeps the lower one of its own machine, if its agent may not raise that. Any other limit that cannot be granted still keeps it at home.

**Test.** `test_a_worker_goes_to_a_machine_whose_memory_gives_it_lower_limits` in `spread.ordinary`. It failed before only where root lacks that capability.
