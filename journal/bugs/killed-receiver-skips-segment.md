# A killed receiver's message is in neither its queue nor its segment

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** A receiver's buffer was in a segment. After SIGKILL or SIGTERM its message was nowhere, in 92 to 113 of 200 kills. Linux lost none, and nor did SIGSTOP.

**Cause,** from reading. The receive commits at the queue's home, and the copy then needs the receiver's own address space. If the page is not writable there, that takes a fault to the pager, which a fatal signal breaks off. That is the usual case, since each release protects the page again. `Dispatcher::dismiss` and `begin_transit` then report the message as stored, or never to be. On Linux the page is resident, so the copy finishes.

**Fix.** The agent writes the whole message with `process_vm_writev` while the thread is still held, as it already did for the end of a large one. A held thread cannot exit, so the process's end and a sibling's `exec` wait with no new rule.
The write's fault goes to the pager like any other, and counts as that process's. The message's transit ends with the write, so the shim's extra call and the sweep that guessed at transits are gone. That also ends the time-outs of snapshots beside a handler that never returns.

**Tests.** `test_a_killed_receivers_message_is_in_its_queue_or_in_its_segment` in `clients.receivers`, the `computes` case of `test_a_receiver_that_never_returns_from_its_call_holds_up_no_snapshot`, and `test_no_write_of_a_message_outlasts_its_nodes_expulsion`.
The last is for a trap in the fix: a write that waited for its page at an expulsion would have kept the dead process's memory for ever (`pager/address_spaces/abandoned_spaces`).

**Cost.** Two hand-overs between the agent's threads, in place of a second call. A killed receiver is reaped only once its page has come, or after `keyspan recover let-go`. The write ignores a protection key on the buffer.

| Idea | Why not |
|---|---|
| Write to the buffer's pages before the call | A save or another node can take them back while the receiver sleeps. A crash could also lose pages that nobody wrote. |
| Put the message back in its queue | Others may have received later ones, or seen the queue empty. |
| Let the kernel copy, and have the agent finish only after a death | It must know that the kernel's copy failed, or it overwrites a later store. The end of the process needs a new wait too. |
