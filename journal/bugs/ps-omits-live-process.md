# `keyspan ps` left out a process whose first thread had ended

A model tester found this in 0.6.0.

**How it showed.** The process ran on after `pthread_exit`, and was not listed.

**Cause.** Its state is Z, and its first thread has no time namespace, which names the key space.

**Fix.** The number of threads counts too, and any thread can name the space.

**Test.** `test_ps_lists_a_process_whose_first_thread_has_ended` in tests/cli/test_profile.py.

**Cost, and what is left.** It is listed in state Z, as by Linux's `ps`.
