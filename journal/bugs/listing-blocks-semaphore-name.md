# A listing's link outlived its semaphore

This is open. A model tester found it in [the fix for clean-ups](cleanup-misses-named-lock.md), and no release has it.

**How it shows.** Root lists `/dev/shm` on node 1 while a job on node 0 has a named semaphore, which it then unlinks. Another user's static program on node 1 now gets ELOOP for that name.

**Cause.** A listing makes a link for each name, and nothing removes it when another node unlinks the name. The same link makes `sem_open` skip its warning of an abandoned lock, which the tester showed as `listing-hides-abandoned-lock`. `scandir` and its like also pass the listing by. The README's row for the clean-up has those two.

**Untried.** Showing the names without making files for them.

**Test.** The expected failure in tests/clients/test_named_semaphores.py.
