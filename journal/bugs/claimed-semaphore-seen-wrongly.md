# A program without the shim was told that another node's semaphore did not exist

Found by the model tester `t-clients`. A musl or set-user-ID program's `sem_open` without O_CREAT gave a silent ENOENT, so a worker polled for ever.

**Cause.** The cluster was asked only if this machine had the file.

**Fix.** It is asked about a missing file too, and the call gives ELOOP with a message. `test_nor_is_it_told_that_another_nodes_semaphore_is_missing` shows it.

**Cost.** Round trips when such a program opens a missing semaphore, or musl a missing `shm_open` name.

## Still open: semaphore-file-spans-spaces

Two key spaces on one node share such a program's semaphore, since they share `/dev/shm`. A file outlives its space, and the next job must be able to take it over, so a mark
that names the space would refuse too much. The shim cannot ask whether another space lives. A `/dev/shm` for each space would also part jobs' `shm_open` memory. Neither was built.
