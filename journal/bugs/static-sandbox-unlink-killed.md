# A program's own seccomp filter killed it at an `unlink` in `/dev/shm`

Found by the model tester `b4-clients`. For static programs it came with [an earlier fix](static-rm-leaves-semaphore.md), and was never released.

**Cause.** The shim looks at such a file to see whether it stands for a named semaphore, and the program's filter did not allow those calls.

**Fix.** A static program with its own filter gets no look, as before that fix. A dynamic one gets it only for a name that starts with `sem.`.

**Test.** `test_a_program_whose_filter_allows_little_else_can_unlink_in_shared_memory`.

**Cost.** Under its own filter, a static program's `unlink` of a semaphore's file leaves the semaphore, and a dynamic one's of a musl semaphore's file leaves its name claimed. `sem_unlink` is unchanged.
A dynamic program that removes a file named `sem.*` must still allow the look.
