# A receiver took messages that it could not store

**Found by** a model tester, as `inbox-page-loses-messages`, `lost-page-eats-messages` and `receive-pins-healthy-page`. 0.6.0 has the first two.

**How they showed.** Each has a `msgrcv` whose buffer is in a segment.

- With its node's TCP blocked, it took messages by datagram, waited for its page until the expulsion, and so lost three to eight of eight.
- With its page lost in a crash, each call took a message and gave EFAULT. 20 of 20 were gone.
- While it waited for its second page, its first stayed pinned, and other programs' releases waited 30 s.

**Cause.** The agent asked for the pages only after the claim, and with one `process_vm_writev`, which pins each page as it waits for the next.

**Fix.** An offer waits until the pages that its text covers are writable on the node (`HeldCalls::can_store`). If one is lost, the call is withdrawn and gives EFAULT. A bad pointer still drops its message, as on Linux. Each page has a transfer of its own.
The agent takes a page without changing it by a `process_vm_writev` from a null pointer, which fails only after it has faulted the page in.

**Not taken.** Only reading the pages first would need no right to write. But a node can have a copy to read and still never get that right, so the loss would have stayed for any buffer that is used twice.

**Tests.** tests/faults/inboxes_test.py. Three of its four fail without the fix; the fourth checks the bad pointer.

**Cost.** Such a receive passes to a thread of the agent twice, not once; it was not timed. Its offer stays open while its page comes, so rival receivers wait too: up to 30 s for a page of a crashed node, or until the expulsion of a node with blocked TCP.
If a signal comes in that time, the node keeps an unused right to write the page until its next save, as for a store that a handler jumps out of.

**What is left.** Another node could take the page between the claim and the store, and crash with it. That was [fixed later](neighbours-crash-loses-message.md).

A model tester then showed the wait of rival receivers on a cluster. It is open, as `lost-inbox-stalls-queue`. We kept the fix, since a lost message is worse. Declining the offer after a short wait, as a frozen node does, is untried.

The same tester found that alarms of 0.2 to 3 ms with jumping handlers let such receivers move 20 messages, where the controls moved 1,400. Before the fix they were fast, and lost one in a hundred. Each signal during the fetch probably withdraws its offer, and so cancels the later ones. No test covers that.
