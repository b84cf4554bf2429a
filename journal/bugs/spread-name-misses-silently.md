# A slip in `--spread` kept a whole job on one node

**Found by** a model tester. With `--spread 'migrate, stack'`, every `stack` ran on the starting node, with no message and status 0. So it did with a misspelling, a pattern or a Windows line end.

**Fix.** Each name is trimmed. One with a blank or a pattern's character is refused, unless it is written as a path. At the job's end, `keyspan run` lists the names that never ran.

**Where that is known.** The tracer sees each start, but only on its own node, and a job inside a login has the login's tracer. So the agent keeps the names, which every stand-in tells it. A name that a worker starts goes back to that worker's origin, ahead of the worker's end. The answer rides on the packet that settles the job's end.

**Limits.** Nothing is said if the job leaves a daemon or dies of a signal. An agent remembers the last 65,536 names of jobs.

**Test.** `test_a_job_hears_at_its_end_which_names_never_ran` and its neighbours in `spread.placing`.

**Later,** a model tester found the list missing whenever another job of the same caller ran. A job with a daemon left gets none, and that was judged by a cgroup that such jobs share. It is now judged by the job's own tracer. The test is `test_a_job_hears_of_a_name_that_never_ran_while_another_job_runs`.
