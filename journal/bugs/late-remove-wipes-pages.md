# A killed process's MADV_REMOVE wiped what the next holder of its lock wrote

**Found by** the model tester `t4-core`.

**How it showed.** A process held a `SEM_UNDO` lock, called `madvise(MADV_REMOVE)` and was killed, just after a third node had stalled or crashed. The lock's next holder stored to those pages and unlocked. Later some read 0, with no error.

**Cause.** The command that zeroes pages outlived its process, and a shard ran it whenever it came.

**Fix.** A shard first takes every copy of a page back, and then asks the caller's node whether the process lives. Nobody can use the page until the answer, not even by a remote execution. So a page is zeroed only if it has been out of use since a moment
at which the process lived, however the news of its death travels. A shard that hears of an expulsion late is covered too.

**Tests.** `test_a_process_that_died_as_it_removed_a_page_wipes_no_later_store` in `memory.advice`, and `Zeroing.*` in `unit.pages`.

**Cost.** `MADV_REMOVE` takes one more round trip. If its node falls silent in between, those pages wait for the lease. A process that is killed in the call can leave part of the range as it was, where Linux finishes first.

**The same elsewhere.** A late futex wake is a spurious one, which futex(2) allows. A late `clear-pages` touches only lost pages, which nobody can have written since. It would also clear one that a second crash had lost meanwhile.

| Idea | Why not |
|---|---|
| Have the undo wait, as for a remote store | News of a death also travels by pipes and sockets, and a silent shard would hold up healthy sets. |
| Hold the process at its exit | SIGKILL [must work during a cut](unkillable.md), and a traced process cannot be held. |
| Take all pages back before asking | A transfer that holds one of them may be waiting for another. |
