# A killed process's waiting store cost a saved page

**Found by** the model tester `t-core`.

**How it showed.** A store waited for a stalled reader, and its process was killed. The node made a release, and crashed. When the reader answered, the shard gave the dead node the write right, and the page was lost.

**Cause.** A release withdraws requests to write, but not one for which a thread has faulted, and a dead thread's fault stayed.

**Fix.** When a process stops mapping a segment, its waiting faults there become faults to read, and their requests are withdrawn. They are still answered, so a thread that lives just faults again.

**Test.** `test_a_store_that_was_killed_as_it_waited_puts_no_page_at_risk` in `memory.releases`.

**Cost.** One message for each such store.

**Not done.** A shard could pass a suspect's requests over, which would also save the pages that living threads were waiting to write. Those are within the promise, and a false suspicion would then stop a node's writes.
