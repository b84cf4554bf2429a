# The programs that `sg` or `newgrp` started had no shim

Found by the model tester `t4-clients`. Under `sg`, `ps -p` called another node's live process dead, `sem_open` of another node's name gave ELOOP, and `dd` ran 150 times slower.

**Cause.** The loader erases `LD_PRELOAD` from a set-user-ID program's environment, and the tracer's visit at an exec did not put it back.

**Fix.** It does now, if the process has given up its owner's rights and is not root. A privileged program gets no variable that its starter took away.

**Test.** `test_what_a_set_user_id_program_starts_has_the_shim_once_it_drops_its_rights` in `clients.escapes`.

**Cost, and what is left.** One more read of `/proc` at a traced exec. A program is still traced in place of having the shim if it is started as root, as by `sudo`, under its starter's own seccomp filter,
with more than 4,000 variables, or by a static program that drops the variable.

The model tester `b6-later` showed that such a job now also has the shim's documented faults (`sg-job-gains-shim-faults`): a shared AddressSanitizer needs its option, and Valgrind or a `chroot` gets the loader's warning.
