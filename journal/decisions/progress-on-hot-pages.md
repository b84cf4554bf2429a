# Progress on hot pages, with fewer mechanisms

`bench/programs/run contention` has three cases in which some rank starved. The figures here are single runs of 2 s on four
cores of a busy machine, with one rank a node.

## Spin locks: waiting at the page
A spinner made one remote execution after another. That took the processors and the shard from the holder, and the lock went to
whoever arrived first.

| Option | Why, or why not |
|---|---|
| delay a thread that comes back with the same registers | not built: `while (!*stop) work();` looks the same, and would be slowed a hundredfold |
| wake the first waiter, and let it try again | not built: the lock is idle for a round trip, and must be kept from others meanwhile |
| **park a thread whose code provably spins** | a lap that changes neither page nor registers can do nothing else |

Parked threads run again after each change, longest waiter first. The node ends the wait after 10 ms, for signals, and the
thread keeps its place. The price: a node that crashes can be given a lock for up to 20 ms afterwards. A killed thread is unparked at
once. Loops that sleep, yield or call a function between tries are not parked.

| 4 nodes | Worst stall, 0.3.0 | Now | Fewest successes, 0.3.0 | Now |
|---|---|---|---|---|
| locks | 64 ms | 17 ms | 260 | 1,414 |
| mixed | 48 ms | 14 ms | 369 | 1,081 |

## A record between two counters
Its nine pages came one by one, and the writer took each back before the next arrived: no good copy in 2 s. Now a thread that
misses a page of its last *pass* asks for all of them, and keeps them until it pauses. A call ends that, since working sets then do better.

The first version kept only pages below the one awaited, and only for 200 µs. Readers got 40% of their copies, with stalls of 90 to
250 ms. A trace showed why: a writer's grant comes in pieces as readers drop their copies, and each piece left before the last came.
Keeping all that was granted within the pass was no better (about 300 ms, under load), probably because a reader's second request
closed a circle. Pages are now kept only while their own request is open: with two readers, the worst stall is 16 to 18 ms and 90% of copies are good.
With three readers on overloaded cores it was 179 and 282 ms, with a quarter good, so the 50 ms target is not met there.

## A critical section in one remote execution
A ring's `entries[put++ % size] = n` took two, and so did a statistics update: the interpreter stopped at `idiv`, at `paddq`
and at every load of a global. It now divides, and adds vectors and floating point under the thread's own MXCSR.

The thread's own words travel with it, but only if nothing can change them meanwhile: private memory, of a process with one
thread or in a mapping that nobody can write. Checking them afterwards would come too late, since the stores have been made. The gap
that remains is `process_vm_writev` or a device writing to such a word during that round trip. ([Since closed](../bugs/hot-page-misses-outside-write.md): only memory that cannot be written travels.)

A loop that steps through the page and uses other memory too is left to the thread, which fetches the page. A stencil whose first
row shares a page with its barrier's counter made 44 remote executions a step for 12 ranks.

## Lodging and turns are gone
Their last commit is 4735ada. Eight programs of the suite were run with both counted, on 4 nodes of 3 ranks. Only the pipeline
lodged a page, 6 times, and its header is one page, so those were not the neighbours that lodging was for. Four programs took turns,
2 to 107 times, and the most were in that stencil's loop, which now fetches the page at once. They were counted, not timed with and without.

What is given up: threads that run flat out over several pinned pages are again bound by round trips (`mixed`: 2,450 successes a rank,
against 51,000), and neighbouring pinned pages share one chain. About 130 machines made 9,900 remote executions a second before lodging and 27,400 after, among other changes; that was not measured again. A burst on one
page still fetches it. The two reads of `schedstat` in each remote execution went with the turns.
