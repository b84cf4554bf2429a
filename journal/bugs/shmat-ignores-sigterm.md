# SIGTERM did not end a shmat whose home was out of reach

Found by the model tester `clients`. The shim blocked every signal while it waited for the pager, in `shmat` and `sem_open`, and likewise in `shmdt`,
`MADV_REMOVE` and a futex wake.

These waits now block only signals that have a handler. The pager already copes with a death at any step, because of SIGKILL. In a traced program,
the shim unblocks the others itself.

`test_a_signal_kills_a_program_that_waits_for_the_agent` in `clients.signals` shows it. Each such call asks for the action of every signal, which is
about 60 system calls.
