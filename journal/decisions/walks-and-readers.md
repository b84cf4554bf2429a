# Walks through pinned pages, and proofs for readers

Counts are from single traced runs on four cores of a busy machine. Times are from 32 idle cores unless they say otherwise, and cover all these changes together.

## A visit for each element
`statics` updates a small vector through an index. Ranks share its pages, so those get pinned, and the shard cannot run a loop that loads a private array. Each element then took a visit, a recall of the readers' copies and a push.

The way out was the *burst*: twelve visits to one page, each within 250 µs of the last. A busy machine takes longer than that to wake a thread, and a loop over two pinned pages starts the count again at every access.

| Option | Verdict |
|---|---|
| Let the 250 µs grow with the round trip. | Not built. On a slow network, threads that take a ticket every millisecond would count as bursts, and the page would move again. |
| Remember where a walk began, and fetch at once the next time. | Not built. One mistake at a lock's word would keep its page from being pinned. |
| **Follow the addresses.** | Chosen. After three steps in one direction, a thread fetches the page. It may use four pages at once. A call ends the walk, and so does a wait for another thread, or computing for longer than the last visit took. |

With `--size 0.5`, visits fell from 25,488 to 3,395, and the time on the busy cores from 19 s to 9. On idle cores the old build met this in one run of three, with 7,438 visits in place of 2,240.

## The readers of hot sums
Their p99 had [risen from 1.4 to 4.4 ms](short-critical-sections.md#what-it-cost-hot-sums).

**Proofs.** A proof at a read miss lets a stencil ask for its writes together with its halo. But a thread's first proofs take 2 to 4 ms, and a reader of sums gains nothing. A place that reads now gets proofs only after one of its misses was followed by a write whose proof paid.
On 8 nodes, proofs at the sums' read misses fell from 29 to none. The price is a few more misses in a stencil's first step: 1,755 against 1,599 in a short 2D run, and 1,460 against 1,391 in 3D. The medians of those runs were 1.38 s against 1.35, and 1.13 against 1.11.

A place that has only ever written one page also rests sooner: it gets at most 4 proofs in its first hundred misses. Only a unit test measures that alone.

**Visits.** We had blamed the trials of short sections, and that was wrong: they made 1 of 56 visits. The others came from brief pins. A reader's first load ran at the shard and earned the pin more credit than its fetch then cost.
Each page was pinned again after 0.25, 0.5 and 1 s. A pin now counts its visits and fetches, and a second failure with more fetches than visits is followed by 2 s of rest. A run still made 56 visits, but all in its first 0.7 s.

We first multiplied the rest by eight, which is the build that was timed. That reaches 16 s at the third failure, which is too long for a page whose use changes. Both give 0.25 s and then 2 s, and the benchmark ends there.

    bench/run hot-sums --seconds 2

| 32 nodes | Before | After |
|---|---|---|
| readers' p99, ms | 3.8, 4.0, 3.9 | 1.2, 1.1, 1.0 |
| writers' p99, ms | 2.7, 2.6, 2.7 | 1.5, 1.3, 1.2 |
| accesses a second | 2,400, 2,560, 2,558 | 2,729, 2,805, 2,950 |
| readers' p99 in `hot-seqlock`, ms | 1.1, 1.2, 1.1 | 1.1, 1.1, 1.0 |

## Two savings in each miss
- A proof checks that the code it has decoded is unchanged. It read two pages for each, in case an instruction crossed the boundary, and marked their words one by one. That was 5% of the agents' time in `triggers`. It now reads the second page only once an instruction may reach it.
- A save counted the references of all pages between its first and last, which was 2%. It now skips wide gaps.

`triggers` [gained 5%](../measurements/processing-programs.md) from the two. They were not timed apart.

## Tests
`Walking` and `Pinning` in unit.pages count visits, and expel a walker after its release. `ProofPace` and `DecodedCode` are in unit.x86. The simulator's threads report no offsets, so they never walk. To a shard, a walker is like any thread that needs the page.
