# Random stores to a private table stay at a round trip each

**Found by** the model tester `b-core`, before any release, as a cost of [strict saves](released-pages.md). The answers are right. One process made no calls, and added to random
words of its own segment.

| Stores | 0.4.0, or `strict_saves = false` | Default |
|---|---|---|
| 256 KB, round trips of 1.8 ms | not run | 80 million |
| 1 MB, the same, in 8 s | 110 million | 4,037 |
| 16 MB, loopback, in 3 s | 10.8 million | 22,922 |

**Cause,** by reading. A page that is left alone is saved and gives up its write right, so that a crash cannot lose it after 200 ms. Once faulting in the whole table takes longer than that,
each page is saved before its writer returns to it. 0.4.0 guessed that such pages were private, and kept the rights.

**Not changed.** Taking rights to pages that were not asked for is the guess that lost released pages. Keeping a right while its writer faults elsewhere would not break the rule about
releases, but would break the promise of 200 ms. The manual tells users to keep such tables in private memory.

The same tester measured what it costs that a direct write [first saves its node's pages](direct-writes-stop-releases.md): 344 writes of 4 KB in 3.3 s, against 25,849, at round
trips of 1.8 ms. Other programs on the node pay for those saves too. Saving only the buffer's pages would win most of that back, and was not tried.
