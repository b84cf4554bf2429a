# Many signals for groups got a node expelled

A model tester found this in 0.6.0.

**How it showed.** 500 launchers each called `killpg` beside 900 sleepers in `semop`.

**Cause.** Each signal read /proc for every thread in a call, and new calls had no limit in a turn.

**Fix.** The group's id is translated once, and compared by `getpgid`. New calls and woken threads get one slice each.

**Test.** `test_a_signal_for_a_group_reads_nothing_of_other_groups` in tests/guards/test_crowds.py.

**Cost, and what is left.** A signal for a group still costs one short system call for each open call.
