# One program on a hung disk kept its node out of the cluster

**Found by** the model tester `ops`, in 0.4.0.

**How it showed.** A program was in a write to a frozen file system when its node was expelled. The node never rejoined, so another job's pages were not handed back and gave SIGBUS. A stop of the agent never ended either.

**Cause.** An incarnation ended only once its cgroups were empty, and a thread in uninterruptible sleep outlives SIGKILL.

**Fix.** What matters is that no program can act, and a thread with SIGKILL pending runs no more of its code. The agent writes `cgroup.kill` in each cgroup once a second, and goes on after the third time. The pager already left open
the userfaultfd of a process that is killed but not gone, so such a thread reads no zeros.

**Test.** `test_a_program_that_is_stuck_in_the_kernel_does_not_hold_up_the_node` in `tests/cli/test_warden.py`. It holds the program at its exit with ptrace, which needs no disk.

**Cost.** Each such process keeps a descriptor of the agent's, and its segments' memory, until the agent ends.
