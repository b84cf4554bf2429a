# A job script's `kill -- -$$` missed its workers

**Found by** the model tester `t3-clients`.

**How it showed.** A launcher made `keyspan run` a group's leader, as a terminal's shell, `setsid` and `mpirun` do. The script's clean-up got ESRCH, and its workers lived on.

**Cause.** `keyspan run` leads the group in its program's place, so the program's pid named no group.

**Fix.** When a signal for a group finds none, and the process of that number is in an outside group, the shim asks the tracer whether its parent leads that group. If so, the signal is one for that group, under the usual rule that only a member may send it.

**Left.** The number stops naming the group when the first program has ended, and `getpgrp` still differs from `getpid`. The tester's two single sightings, with interactive `gdb` and `zsh`, were not examined.

**Tests.** In `tests/clients/test_groups.py`: the case `leader` of `test_the_group_works_as_on_linux`, which fails on 20b88a1, and `test_a_program_that_was_not_started_as_a_leader_leads_no_group`.

**Cost.** One more system call when a signal for a group gives ESRCH.
