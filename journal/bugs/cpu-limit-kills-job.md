# ulimit -t killed a job whose processes were all far below it

Found by the model tester `clients`. Under `ulimit -t 2`, a script of short static steps was killed at step 47 of 300. The job's one tracer inherited the
limit and was charged for all of them. When the kernel killed it, the job went too.

The first fix had the tracer lift its limit. That needs CAP_SYS_RESOURCE, which root lacks in many containers, and it failed in the test. Now a
caller with a CPU limit asks the agent to start the tracer, which then joins the caller's cgroup, so the job's accounting and its end still reach it.

`test_a_cpu_limit_binds_the_program_and_not_the_tracer` in `clients.long_jobs` shows it. Such a run costs the agent's loop one `posix_spawn`, and starts
later by a move between cgroups. Its tracer has the agent's other limits and its affinity.
