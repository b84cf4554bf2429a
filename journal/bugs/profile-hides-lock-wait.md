# A profile took a sleep on a POSIX lock for work

A model tester found this in 0.6.0.

**How it showed.** A job that was stuck in `sem_wait` showed as 100% not waiting.

**Cause.** The agent is not told of futex waits, and the profiler did not look.

**Fix.** While it records, it lists the sleepers every 20 ms. The time between two looks that find a thread in the same sleep counts under semaphores.

**Test.** `test_a_sleep_on_a_named_semaphore_counts_as_waiting` in tests/cli/test_profile.py.

**Cost, and what is left.** Up to 40 ms of each sleep are missed, and all sleeps of a process that shares its memory with another. `keyspan blocked` lists only System V calls.
