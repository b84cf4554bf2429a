# A program without the shim was told that another node's semaphore did not exist

Found by the model tester `t-clients`. A musl or set-user-ID program's `sem_open` without O_CREAT gave a silent ENOENT, so a worker polled for ever.

**Cause.** The cluster was asked only if this machine had the file.

**Fix.** It is asked about a missing file too, and the call gives ELOOP with a message. `test_nor_is_it_told_that_another_nodes_semaphore_is_missing` shows it.

**Cost.** Round trips when such a program opens a missing semaphore, or musl a missing `shm_open` name.

## semaphore-file-spans-spaces

Two key spaces on one node shared such a program's semaphore in silence, since they share `/dev/shm`.

| Option | Verdict |
|---|---|
| A mark that names the space | A file outlives its space, and the next job must be able to take it over. Not built. |
| Refuse such files outside the default space | Under Slurm that is every job, and most are right. Not built. |
| A `/dev/shm` for each space | It would also part jobs' `shm_open` memory. Not built. |
| **Refuse only while a process of another space uses the file** | Chosen. |

Each user takes an open file description's lock on the byte that its space's time namespace numbers, and then looks for locks on other bytes. A one-page mapping keeps the lock, so it ends with the process and needs no descriptor.
`sem_open` and `sem_unlink` then give ELOOP with a message (`test_two_key_spaces_on_one_node_do_not_share_a_semaphores_file`).

The first version gave every creator that message: libc unlinks its draft, which is the same file under a name with no claim. Each name now has its own range of bytes.
It also numbered the byte by the claim, which changes when one space's processes race to unlink and create (`test_musl_processes_of_one_node_may_race_for_a_name`).

The lock outlasts `sem_close`, and a process keeps only its last 64. Two spaces that use the file strictly in turn still see each other's value, as two IPC namespaces do on Linux.
