# Each of Slurm's signals reached a program twice

**Found by** the model tester `t3-clients`.

**How it showed.** Under `srun keyspan run` with `proctrack/linuxproc`, a handler ran 39 times for 20 `scancel --signal`. A job with a one-shot SIGTERM handler wrote 0 of 5 checkpoints.

**Cause.** Slurm signals each descendant of a task by pid. The witness, by which `keyspan run` learns that the program has a signal too, had been orphaned on purpose. So it got no copy, and the signal was passed on.

**Fix.** The witness is a child of `keyspan run`, like the program. With real Slurm 22.05 the tester's case now gives 20 runs for 20 signals, and 5 of 5 checkpoints.

A copy that only the witness got used to stay, and swallowed the next such signal for `keyspan run`. `pkill -P` would now cause that too. So a witness that is not asked within 0.5 s says so, and `keyspan run` drops the copies that it has no match for.

**Left.** A sender that [begins with `keyspan run`](runner-first-signal-comes-twice.md). A program that has left the group of `keyspan run` still gets both copies.
By reading: a sender that signals the members of the job's cgroup, but not of its child, reaches the witness and not the program, and the signal can be lost. That was so before, and was not run.

**Tests.** In `tests/clients/test_launchers.py`: `test_a_signal_for_each_process_of_a_task_arrives_once` and `test_a_signal_for_the_runners_children_does_not_cancel_a_later_one_for_the_runner`. Both fail on 20b88a1, the second only because the witness is no child there.
Six places in the tests took the runner's only child for the program, and now use `program_of`.

**Cost.** `keyspan run` has two children. A signal for it within 0.5 s after the same signal for its children counts as one with that.
