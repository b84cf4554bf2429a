# Shortages and signals could end the agent

Found by a model reading the code after [two legal races](late-request.md) had killed agents. None was seen on a real cluster.

| What | Fix | Test |
|---|---|---|
| Before Linux 6.11, a pending signal fails `fallocate` with EINTR, which was fatal. | It is retried. | all of `memory.other_kernel` |
| Watching a new child's userfaultfd, or a connection, can fail for want of memory. | The child waits for a sweep to try again. The connection is closed, which its shim takes as "try again". | `test_a_child_waits_until_there_is_memory_to_watch_it` |
| A worker thread may not start. | Running workers do the job, or else the caller does. | `Workers.DoTheWorkThoughNoThreadCanStart` |
| The mapping that a futex wake needs can fail. | The wake is tried again. | none |
| Sending a written page looked for deaths, in the middle of a save. A save that an exit then started could be lost in the first, and its release went ahead. | The outbox queues written pages, and asks once at the end of the cache's tick. | `Deaths.ASaveThatOneStartsIsNotLostInAnother` |

The checks in `replication`, `links`, `node` and `pages` were read for late, repeated and reordered messages, and so were the handlers of notes for the time between incarnations. That found nothing more: sessions are numbered, and only `Free`
reaches a node's pages from another session. The checks in the council and in semaphore steps were not covered.

The simulator's scenario `free-overtakes-a-request` now has the first race, and aborts on every seed with the old check. It runs no pager, so it cannot have the second.

A page still leaves on the same turn of the loop.
