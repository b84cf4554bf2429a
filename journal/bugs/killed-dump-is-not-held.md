# On Linux 6.12, an exit with SIGKILL pending was not held

Found by the model tester `assumptions`, and listed as `old-kernel-end-unheld`. A process that was killed during its core dump was reaped during a cut.

**Cause.** With SIGKILL pending, the kernel withdraws a FUSE request that its server has not read. [Both holds](../decisions/held-exits.md) were such requests.

**Fix.** The gate now holds by a page's lock, which ignores signals. The agent leaves a read-ahead of the accounting file's last page unanswered, and calls that the *bolt*. When a writer has come, it extends the file into a new bolt, and draws the old one once that exit is settled.
A BPF program says who the writer is. An ordinary one announces itself by the `getxattr` before each cached write. A killed one withdraws that, and is found by a look every 50 ms.
Every kernel uses this one way, and `keyspan doctor` checks that the bolt alone holds an exit.

| Way | Result |
|---|---|
| The flush of a FUSE descriptor | Not built. It would hold the reaping, but not locks. |
| An unfinished AIO request | Not built. It holds the last user of the memory, which can be the agent. |
| The lock of the file's inode | Not built. Its holder must be a process of its own, or a dead agent would wait for itself. |
| The bolt with direct writes, announced by a `statfs` that always fails | Built. No record came, since accounting starts paused. One good answer ends that, but also the questions for 30 s. |
| The bolt with cached writes | Chosen. It first missed a node's very first exit, whose `statfs` was withdrawn too. So the reaper sends one exit before any program starts. |

A write to `compact_memory` would wait for the bolt's page until the node's next exit. So the reaper also sends an exit whenever anybody waits for that page.

**Tests.** `test_a_process_that_is_killed_while_it_dumps_core_is_not_seen_to_end_before_its_undo`, which failed on an emulated 6.12 without the fix, and `test_the_page_that_holds_exits_keeps_nobody_else_waiting`.

**Cost.** Each exit sleeps twice at the gate, not once, and an idle agent wakes 20 more times a second.

**Left.** Such a process still withdraws the reads of its exit words, so it is [one with no word](../decisions/held-exits.md#what-is-left). Linux 6.8 was not booted.
