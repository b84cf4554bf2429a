# A child's `sem_open` could hang on the loader's lock

**Found by** reading the code.

**How it showed.** A program forked while another thread was in `dl_iterate_phdr`, and the child's `sem_open` never returned.

**Cause.** The shim looks up its caller's object under the loader's lock, which the child had inherited locked.

**Fix.** A threaded program's child reads the debuggers' list of objects without the lock, until it starts a thread.

**Test.** `a_child_opens_a_semaphore_though_a_thread_was_in_the_loader` in `clients.odd_moments`.

**Cost.** None.
