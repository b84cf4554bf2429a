# A receiver that waits for its page holds up its queue

**Found by** a model tester. It came from [fetching a buffer's pages before the claim](inbox-page-loses-messages.md), so 0.6.0 does not have it. It is open. Two fixes were built, and neither was kept.

**Stepping aside.** After 250 ms of waiting for a lost page, the call gave up its offer and kept its place in line. Rivals then went on, where they had timed out. But a later receiver got the sleeper's message, and a removal of the queue gave the sleeper EIDRM. That trades a delay for an answer that Linux does not give, and it needed a new exception in the guarantees.

**Reusing a fetch.** The slowdown under fast alarms needs several nodes' buffers in one page. Each alarm gives every later receiver a new offer, and each fetches the page again. When a fetch served the next 10 ms, 540 to 833 of 3,000 calls got a message, in place of 74 to 90. But it lengthens the time in which [a crash loses the message](neighbours-crash-loses-message.md).

**Keeping the pages** from the claim to the store has since closed that loss, but does not help here. The wait comes before the claim, and a later receiver cannot know its message until the earlier one has taken its own or failed. We did not measure the slowdown under alarms again.

**Test.** `test_a_receive_that_waits_for_its_page_holds_up_no_other_receiver` is expected to fail.
