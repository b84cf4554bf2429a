# A batch task with ThreadSanitizer died before main

Found by the model tester `t-clients`. It came with [running the login hook first](task-hook-too-late.md).

The hook called `realpath`, `malloc` and stdio. A program can have its own function of any such name, and the hook now runs before that is
set up. The sanitizer's jumped to address 0.

The hook now calls libc only to report a failure. It makes its own system calls, and finds its path in the loader's list. Fetching libc's
functions with `dlsym` would not do, since they call the program's `malloc`.

A dynamic musl task died there too, as in 0.4.0: musl gives a constructor no arguments, and has no `_r_debug`. The hook then uses `environ` and `dladdr`.

`test_a_task_whose_libc_is_not_plain_glibc` in `clients.tasks` failed before, both ways. It costs nothing.
