# Ending a job whose programs are in a child cgroup

## Problem
The warden freezes a child of the job's cgroup. Slurm's cgroup v2 plugin signals the pids in `cgroup.procs` of the job's own.
The first program died with `keyspan run`, but what it had forked lived on, with its SEM_UNDO locks.

## Options
| Option | Verdict |
|---|---|
| Leave programs in the job's cgroup, and freeze that | It may hold a login session, or the agent. |
| Kill the rest when `keyspan run` ends | A program may rightly leave a daemon behind. |
| A cgroup for each run | More exact, but the limit of 1,024 would be on runs instead of jobs. |
| **Kill the child cgroup when its tracers have been killed** | Chosen. |

A run's tracer is already a member of the job's cgroup for just as long as the run has processes. It is root's and blocks
signals, so only a scheduler's or an operator's SIGKILL ends it early. It holds a pipe to the agent, which writes `cgroup.kill`.
Nothing that the warden freezes or fences has changed.

The first plan was to kill whenever a cgroup had no tracer. But the tracer of a nested `keyspan run` leaves early, since the
outer one serves its programs. So a tracer that ends by itself says so.

## What remains
- Forked workers get the scheduler's SIGKILL, but not a signal that it sends to every member before that.
- They die a moment after the last member, so a scheduler that removes its cgroup at once can find it busy.
- `tests/clients/test_schedulers.py` does to a cgroup what the plugin does. Slurm 22.05's own refuses a machine that also has
  v1 controllers, as the test machine does, and was not run.
