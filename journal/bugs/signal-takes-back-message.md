# A signal took back a message that had been offered first

Found by a model tester, with no fault. A worker slept in `msgrcv`, with its buffer in a segment. Its master's `msgsnd` returned, and the master signalled the worker and removed the queue.
The worker got EINVAL, and nobody got the message: in 2 to 4 rounds of 20, and in all 20 with 1 ms of delay.

**Cause.** The node [fetched the buffer's pages](inbox-page-loses-messages.md) before its claim, and looked for signals again at the claim. A receiver that waited behind others was looked at once more when its turn came. With a private buffer, a late offer had the same effect.

**Fix.** [One look decides](../decisions/waker-waits-for-the-look.md), and the sender waits for it.

**What failed.** A trial that ignored signals while the pages were kept mended one worker. With six, five rounds of six still failed.

**A page was at risk too** (`failed-receive-risks-page`). After the refused offer the node kept the right to write the buffer, so its crash lost a released page that it had never written.
A receive can still fail after a fetch: one of its pages is lost, or a lapse gives it a message that is too long, or none. Such a failure now counts as a release, and waits for a fetch that is under way (`Caller::give_back_buffer`).

**What is left.** After a lapse, a receive that sleeps on, or gets a shorter message, keeps the rights that it fetched until the node's next save, as after a store.

**Cost.** A handler that jumps can now pass over a result whose offer came before the signal, however long the fetch took. The message is in the buffer then, as on Linux.

**Tests.** `test_a_signal_takes_no_message_back_while_its_page_comes` and `test_a_receive_that_fails_puts_no_page_at_risk` in `faults.inboxes`, `test_a_handler_that_ends_a_sleeper_takes_nothing_back` in `clients.overtaken_calls`, and the simulator's `signal_scenarios.cpp`.
