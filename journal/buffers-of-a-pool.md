# Buffers of a pool

## Problem
Once [its locks were out of the way](sections-at-their-pages.md), the pipeline spent most of a short run on one thing. A guess may not take another node's data, unless the shard has seen that
run change hands twice. So for two laps of the pool each of a buffer's 73 pages cost a round trip: 10,278 of 12,597 misses, on 4 local nodes with r = 5 ms.

## Choice
Evidence from both sides replaces the two laps. The node knows that its thread's last interval wrote one run of some length, and that it has now begun to write somewhere else (`policy/buffers`). The shard
knows whether a run that was released whole, or is all one node's, lies just there. If the two agree to within a sixth, the run is granted. After two buffers of one length it is asked for at the first write, and after one at the second page.

The ends of such a buffer count as shared from the start, so the thread keeps them for a turn without first having to lose them.

| Tried | Result |
|---|---|
| asking in mid-run, at each write miss | the pool's laps went, but earlier guesses left holes in the request, so a buffer still took three to six waits |
| asking for write rights at the first *read* | one wait less, but a thread that only looks would put a buffer at risk. An existing test forbids it, and it was dropped |
| asking at the first write after only one buffer | the same: three tests of what a crash may lose failed |
| measuring from the interval's first fault | a first page that is still mapped shifts that by one or two, and every other buffer was slow again. It is now measured from the first write |
| a plain guess | the recall of one shared end page returned all 71 others as a wrong guess. They are now *expected*, unless another node is still writing them |
| keeping the ends from the start | waits to get an end back fell from 228 to 139, and the run from 4.8 to 4.2 s (6 local nodes, r = 3 ms, one run each) |

## Withdrawn
**The shard's half was deleted; 295db22 has it.** The independent check lost another node's data to it: a thread that had been writing a slab of 21 pages wrote page 0 alone, and the shard granted a run of 18 beside it,
most of which was that node's own wrong guess. One other simulated history in 10,000 failed the same way. Agreement in length is no proof, and a guess must not cost another node's data.

So a pool's first two laps go page by page again, unless `pages.risky_write_ahead` is set. The node's half stays: it asks for a whole buffer at once, which brings the copies, and the rights once the run has changed hands twice.
The pipeline's figures on machines were taken before this.

## What is left
A process's first buffer still goes page by page, since nothing shows how long it is. That is 0.4 to 0.7 s for each of two stages, in series. Taking a run that the thread has read and begun to overwrite would end
it, but then a rank that reads a small array and writes its own part could lose the others' parts.
