# A receiver under a debugger held up every snapshot

**Found by** a model tester, in [the fix for receives into segments](save-splits-msgrcv.md).

**How it showed.** While ptrace held a program that had just received into a segment, each snapshot of its space timed out. So it did after a handler ended the first thread there.

**Cause.** The shim's call that ends a transit never came. The agent's sweep stood in for it only if the thread was stopped by a signal or asleep.

**Fix.** The sweep also takes a tracer's stop and a zombie. A tracer's stop does not count while the thread has a long message left to fetch.

**Test.** `test_a_receiver_that_never_returns_from_its_call_holds_up_no_snapshot` in `clients.snapshot_faults`.

**Cost.** One more read of `/proc` for each transit that a sweep finds open.

**What is left.** A handler that only computes still holds snapshots up, and so does a debugger in the middle of that fetch. Processor time could show the first, but a thread can also spin in the kernel's copy, and a wrong guess loses a message.
