# Dynamic programs without the shim each took one named semaphore

Found by the model tester `clients`. `sem_open` and `sem_trywait` succeeded on two nodes at once, with no message, in a set-user-ID
or musl program, or in one that `system` started after `clearenv`. All three have libc's own `sem_open`.

## Fix
- `system` and `popen` put an `export LD_PRELOAD` before the command when the environment lacks the shim. Swapping `environ` for the
  length of the call would not be safe among threads.
- The others stop at every call already. When one links a file to a semaphore's name, it first claims the name's key in the cluster with
  a segment of another size. A second node then gets ELOOP and a message, whichever kind of program comes first. Only the claim's node can
  unlink the name, since no other could remove the file.

Refusing `sem_open` outright would have broken such programs that keep to one node. Giving them the cluster's semaphore would mean
imitating the files of two libcs, whose `sem_t` differ; that was not tried.

Two tests in `clients.named_semaphores` show it: `test_a_command_run_without_an_environment_has_the_clusters_semaphore` and
`test_a_program_without_the_shim_makes_no_second_semaphore`.

## Cost
A call to the cluster for each such creation, and for each unlink of a machine's own semaphore. Such a program that wants one name on each
machine must set `KEYSPAN_LOCKS=local`. Two later fixes cover [musl](musl-semaphore-splits.md) and [dead nodes](claimed-name-dead-for-ever.md).
