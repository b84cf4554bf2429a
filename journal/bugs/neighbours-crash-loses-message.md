# Another node's crash lost a healthy receiver's message

**Found by** the model tester `record`, and still open.

**How it showed.** One node received into a segment, and another counted in the buffer's first page. The second crashed, `msgrcv` gave EFAULT, and the message had left the queue. That happened in 5 of 10 crashes.

**Cause.** The agent [fetches the buffer's pages before the claim](inbox-page-loses-messages.md), but nothing keeps them until the store. We had taken that for part of `dead-receiver-takes-message`, which was wrong: this receiver's node is healthy.

**Verdict: not fixed, for lack of time.** We ran one experiment and built no fix. Nothing shows that none is possible.

**The experiment.** `pages.hold_us = 5000` keeps each fetched page for 5 ms, which usually covers a claim. On busy cores the tester's case still lost a message in 1 of 12 crashes, and in none of 12 with the default. So a fixed time is no fix.

| Way, not built | What stands against it |
|---|---|
| Keep the pages until the store | This is the one to try. But a claim can wait for an earlier receiver's, which may need the same page, and two buffers can each hold one of the other's pages. It needs an order, or a way to take a claim back. |
| Put the message back | Another receiver may have taken a later one, or a sender its room. |
| Store before the claim | A call whose offer lapses would leave another's message in its buffer. |
| Report success, as if the store had come just before the loss | The text is gone all the same, and a page that was handed back would be stale. |

**Test.** `test_a_crash_of_a_node_that_takes_the_buffers_page_loses_no_message` is expected to fail. It is a race.
