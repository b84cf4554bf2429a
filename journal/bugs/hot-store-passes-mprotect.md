# A store to a hot page landed after a sibling's mprotect

**Found by** a model tester, by reading.

**How it showed.** One thread spun on a lock in a hot page. Another made its attachment read-only, or replaced it, and then freed the lock through a second attachment. The first thread took the lock, where Linux gives it SIGSEGV.

**Cause.** A remote execution checks the mapping only as it begins.

**Fix.** Every call that changes an attachment already rings a bell before it returns. The bell now waits for the process's executions that began before it (`RemoteExecs::await`). Later ones see the new mapping.

**Test.** `test_no_store_lands_after_a_sibling_has_forbidden_it` in `memory.visits`, which fails on 0.6.0.

**Cost.** Such a call can wait for a round trip, or 10 ms beside a parked thread.

**Not covered.** A call from a deliberately hidden instruction rings no bell.
