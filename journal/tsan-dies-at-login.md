# A batch task with ThreadSanitizer died before main

Found by the model tester `t-clients`. It came with [running the login hook first](task-hook-too-late.md).

The hook called `realpath`, `malloc` and stdio. A program can have its own function of any such name, and the hook now runs before that is
set up. The sanitizer's jumped to address 0.

The hook now calls libc only to report a failure. It makes its own system calls, and finds its path in the loader's list. Fetching libc's
functions with `dlsym` would not do, since they call the program's `malloc`.

`test_a_task_with_functions_of_its_own_that_are_not_ready_yet` in `clients.tasks` failed before. It costs nothing.
