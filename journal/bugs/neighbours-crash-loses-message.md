# Another node's crash lost a healthy receiver's message

**Found by** the model tester `record`.

**How it showed.** One node received into a segment, and another counted in the buffer's first page. The second crashed, `msgrcv` gave EFAULT, and the message had left the queue. That happened in 5 of 10 crashes.

**Cause.** The agent [fetched the buffer's pages before the claim](inbox-page-loses-messages.md), but nothing kept them until the store. We had taken that for part of `dead-receiver-takes-message`, which was wrong: this receiver's node is healthy.

**Fix.** The node claims only while it holds the right to write all the buffer's pages, and keeps it until the store (`pages::Keep`). To a recall or a save, such a page is busy. Each way to wait for ever has its own answer:

| Danger | Answer |
|---|---|
| A claim waits at the home for an earlier receiver, which needs the page. | Only an assured offer gives a message to a buffer in a segment, and its claim waits for nobody. Any other offer only holds the receiver's place, and is made again in its turn. No page is kept for it. |
| Two buffers each hold one of the other's pages. | A page is held only behind all the earlier ones of its buffer. |
| The first page stays while the second is lost or slow. | Gathering lasts 20 ms. That doubles each time a page has left before the last came. |
| Keeps overlap, and starve a rival or a release. | A keep takes no page that somebody already waits for. |
| The claim comes too late, and the call sleeps on. | The home says `Lapsed`. |
| The home does not answer. | The keep ends after 10 s, which outlasts a failover. |

**What is left.** If a claim's answer takes more than 10 s, the pages can leave as before. A buffer whose pages cannot be gathered in ten tries claims without them, since that is how a read-only buffer comes to drop its message, as on Linux.

**Tests.** `test_a_crash_of_a_node_that_takes_the_buffers_page_loses_no_message` got 399 of 400 messages without the fix. `test_receivers_whose_buffers_share_pages_do_not_wait_for_each_other` looks for the fix's own deadlocks, and so passes without it too. The table's rules have unit tests, in `keeps_test.cpp` and `into_segment_test.cpp`.
With the fix, the tester's script lost nothing in 12 crashes, 8 of which took the page.
The simulator has no buffers in segments. We marked its receives as such for some runs, to check the home's part.

**Cost.** Receivers of one type whose buffers are in segments are served one at a time. These are messages a second, from single runs on three cores of an overloaded machine. The first row should not change, and so shows the noise.

| Receivers on three nodes | Before | After | Before, with 1 ms of delay | After |
|---|---|---|---|---|
| one | 628 | 1,744 | 91 | 175 |
| six of one type, with pages of their own | 3,656 | 1,095 | 394 | 235 |
| six of one type, in one page | 433 | 156 | 92 | 72 |
| six of different types, with pages of their own | 4,899 | 2,080 | 373 | 384 |
| six of different types, with overlapping buffers and a `semop` each time | 183 | 141 | 42 | 24 |

A release on the receiver's node, or another node's access to the buffer's page, can wait for a claim's round trip.

**What failed.** Our first version called the pager even in a server that has none. `ServerTest.SurvivesJunkInASlot` found that.

`pages.hold_us = 5000` keeps each fetched page for 5 ms, which usually covers a claim. On busy cores the tester's case still lost a message in 1 of 12 crashes. So a fixed time is no fix.

| Way, not built | What stands against it |
|---|---|
| Put the message back | Another receiver may have taken a later one, or a sender its room. |
| Store before the claim | A call whose offer lapses would leave another's message in its buffer. |
| Report success, as if the store had come just before the loss | The text is gone all the same, and a page that was handed back would be stale. |

## What a tester then found

In 15 crashes of a neighbour the fix lost no message, where the earlier code lost at least 7 in 6. It brought two bugs, [a hang](small-inbox-wedges-queue.md) and [a stall](crowded-inboxes-stall.md), which are fixed.

With 1 ms of delay on busy cores, eighteen receivers of one type got half the throughput. Messages of up to 100 KB were about twice as slow, and ones of up to 900 KB at least three times. Beside those, a neighbour's longest wait rose from about 50 ms to between 250 and 700.
Two records with large messages and packet loss had calls of 460 to 680 ms outside any fault, which broke the checker's rule that a call is asleep after 150 ms. That was not traced.

## A keep holds up other writes' saves

A model tester read that a kept page cannot be saved for up to 10 s, though it may hold other processes' writes. That is so, and it is not changed. `OnlyTheKeptPagesMissTheirQuietSave` shows that only the kept pages wait, and that they are saved as soon as the keep ends.
A sealed keep lasts until its claim is answered, so it outlasts 200 ms only while the queue's home is silent. The rule about 200 ms is for an undisturbed cluster. Releases wait, so no released write is at risk.

To save a page is to give up the right to write it. The store would then have to ask for the page after the message had left the queue, which is how [blocked TCP alone lost a message](blocked-tcp-loses-inbox-message.md).
Ending the keep at 200 ms would thus trade a loss that needs two faults for one that needs one. Saving the contents and keeping the right gains nothing, since a crash loses every page that the node may write.

The simulator therefore lets a message find its page gone if its keep was sealed over 9 s before. A model tester found that this also excused a receive that had sealed nothing, late in a run.
The check now demands a keep that this receive sealed. It catches the planted bug `unkept-buffer` in 19 of 200 random runs, where it caught 18, and 800 runs without the bug pass.
