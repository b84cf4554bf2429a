# One write to `cgroup.kill` could miss a child

**Found by** a model that read the kernel's history. It was not reproduced on a real kernel.

**Cause.** Before commit b69bb476dee9, of 2025, a child that is being forked can survive the write. A spread worker's runner, the agent that outlives a runner, and the end of a Slurm job each wrote once.

**Fix.** All three use `CgroupKiller`, which writes again every 50 ms while the cgroup has members. A missed child is a member before its parent can end, so the cgroup never looks empty too early.
It cannot block the agent, which must serve the killed programs' exits. It stops when a new run enters the same cgroup, after one last write.

**Tests.** `unit.warden`, and `test_a_cancelled_jobs_worker_ends_though_the_first_kill_misses_it` in `clients.old_kernel`, whose agents lose their first write.

**Cost.** One timer for each runner.
