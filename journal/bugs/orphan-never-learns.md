# A first program never saw its launcher end

**Found by** the model tester `t3-clients`.

**How it showed.** After the process that started `keyspan run` had died, `getppid` was unchanged, `kill(parent, 0)` succeeded, and the program's own `PR_SET_PDEATHSIG` did nothing. Workers that watch for these ran on.

**Cause.** The real parent is `keyspan run`, outside the node's pid namespace. The shim and the tracer answered for it with constants.

**Fix, for the first two.** The tracer holds a pidfd of the launcher. Once that has ended, `getppid` gives 1 and `kill` of 4194304 gives ESRCH. The shim asks by a `getppid` with a special argument, since a program's own seccomp filter may kill it for an unusual call.
The third is [open](own-death-signal-never-comes.md).

**Left.** A launcher in an outer pid namespace is never seen to end. Nor is that of a nested `keyspan run`, whose program has a real pid for its parent.

**Test.** `test_a_program_sees_that_its_launcher_has_ended` in `tests/clients/test_launchers.py`, dynamic and static. Both fail on 20b88a1.

**Cost.** A dynamic first program's `getppid` is now a round trip to the tracer, as its `getpgrp` is. Other processes pay nothing.
