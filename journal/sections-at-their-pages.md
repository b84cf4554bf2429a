# Running a critical section at its pages

## Problem
The suite's pipeline took 15 ms a buffer on 8 machines, against 1.2 for its twin, and did not finish on 150. Each buffer takes each ring's lock twice, and a hold
lasted 5.5 round trips (*r*): the hand-over, and a remote execution on the header page. Holds are serial, so more processes gained nothing.

## Options
Only the last was built. The others were costed in hops, since none removes the series.

| Option | Least time a hold | Why not |
|---|---|---|
| the page travels with the lock | 1.5 r | still 4 ms a buffer, and 20 s for the run on 150 machines. A dead waiter could take the page with it |
| the unlock travels with the last store, from the page's shard to the set's | 2.5 r | the same, and shards would have to talk to each other |
| holder to next holder directly | 0.5 r, with the page | no second machine would know who holds a plain lock |
| waiters on the holder's node go first | 3 r for each batch of up to 6 | the gain ends at one process a node, and the page is at risk meanwhile |
| **the whole section runs at the page, and nobody takes the lock** | none: sections overlap, and each takes 1.5 r | chosen |

## How it works
A step of a page shard is atomic. If all that a thread does between lock and unlock is one such step, the lock is needed only to keep out those who hold it in the ordinary way.

1. `semop` passes the agent its caller's registers. The agent follows the thread's code from the call's return (`x86/explore`), through wrappers, the PLT and libc, both ways at each branch on
   shared data. It keeps the paths that reach the matching unlock, and the words of the thread's own memory that they use.
2. The lock goes to the set's home with a flag. If the lock is free, the home answers with a *section permit* and changes nothing. Any number of processes can have one, and a process keeps it until it has been idle for 0.3 s.
3. The page shard runs the section on copies. It commits only if the run ends at the unlock, with the right arguments, within one extent.
4. The shim applies the writes to the thread's own memory, and returns from the unlock instead of the lock. Signals are blocked throughout, so a handler sees all of the section or none.

If the section fails, the call starts again as an ordinary lock, which first recalls the permits.

The search is only a guide. After the first shared access, a wrong guess leaves out an instruction or a word, and the run then fails. Two other designs were dropped on paper. Letting the thread run natively up to its fault
needs proof that it does nothing visible before and after, and a handler could run with no lock held. Sending the values that it read, to be compared, fails whenever the lock is contended.

| Rule | Without it |
|---|---|
| The semaphore has no adjustment, open offer or sleeper | An undo or a lapse, which cannot wait for a recall, could hand out the lock |
| A permit is surrendered only when its section has been answered, even if its process has died | The section could land inside an ordinary hold |
| The shard declines a suspected node's sections | The same, after that node's permits have ended with its lease |
| The process has one thread, and the section uses no mapping that is shared in another way | Its own memory could change meanwhile |
| A queue of sleepers dissolves into permits only after a hold that had a section ready. Those that waited behind any other holder are served in order | Processes that queue behind a parent's lock would run in any order. A contended lock is never free, so without the dissolving it would never get a permit |
| A surrender carries the page shard's time of the last section | `GETPID` would name the last to surrender |

What is given up: a node that crashes with a permit holds up ordinary lockers for its lease, even of a plain lock, and `GETPID` may then name an earlier user and says so in the log. In return a crash cannot tear a section,
lose its page or leave its lock held, and other sections do not wait at all.

## Results
The pipeline on 8 machines, 48 ranks, `--length 0.3`, one run for each seed, taking turns. The network was slower than usual: r = 2.5 to 3.8 ms, and 25 MB/s in the last three columns.
The later figures include [the change for a pool's buffers](buffers-of-a-pool.md).

| Seconds | Seed 801, 94 MB/s | 801 | 802 | 803 |
|---|---|---|---|---|
| 671d199 | 16.8 | | 16.3 | 23.7 |
| with sections | 6.0 | 7.6 | 5.5 | 6.1 |
| floor | 2.2 | 5.0 | 3.2 | 4.7 |
| twin | 0.84 | 1.41 | 0.57 | 1.30 |

In the simulator each of 1, 8 or 40 processes takes 3 hops a section. With the queue never dissolved, each of 40 takes 249.

On one quiet machine with 4 nodes, taking turns:

| | 671d199 | Now | Target |
|---|---|---|---|
| pipeline, times the kernel | 3.37, 3.21, 3.25 | 2.75, 2.75, 2.69 | 1.5: **missed** |
| farm, times the kernel | 1.7 earlier | 1.54, 1.50, 1.59 | 1.25: **missed** |
| lock, write a record and unlock, µs | 328, 314, 300 | 160, 129, 129 | 100: **missed** |
| a contended hand-over with nothing under the lock, r | | 1.35, 1.58, 1.47 | 1.7 |

With all ranks on one node, sections gain nothing, since the header page then goes back and forth between that node and its shard. On four busy cores, a small pipeline took 0.92 and 0.95 s, against 0.90 twice with `pages.pin = false`, and 1.4 and 1.6 at 671d199.
One run on the quiet machine took 2.0 times the kernel, where 1.4 was recorded earlier; those two were not run in turn.

## The distance to the floor
**Pipeline, one machine.** In a traced run of 4.4 s, 24 ranks have 106 s. They compute for 36. They wait 14 s to get back an end page that a neighbour is also filtering, and 18 s for other pages.
Sections take 11 s, most of it the save of the buffer that a release must wait for. The counts take 10 s, the statistics 2, and the first and last barriers at least 4. About 11 s are not in the trace's largest rows.
A page that two ranks write in every pass cannot be on both nodes, so the ends will stay. The other waits are 1 to 2 ms each, twenty times a hop, which points at agents that are busy with the buffers' bytes. Each buffer still crosses the chain, 4.5 times the bytes that it must.

**Pipeline, 8 machines.** Of 366 s for 48 ranks, a trace has 114 in pages, 71 in the counts, where starved stages wait, 61 in sections with their saves, and 11 in the statistics. The rest is computing and the last barrier. No wait is serial across ranks any more.

**Farm.** Its critical section adds a column of up to 1,200 words, which is too long to run at the shard. Each takes a lock, 1.2 misses and an unlock that waits for the save: 4.5 r at the least, where its floor counts 2.
Of 23 workers' time beyond computing, 12.7 s were in locks and messages, 7.9 in misses and 6.0 in unlocks. Running it at the shard would send 5 KB and interpret about 7,000 instructions three times. That was not built.

**One process, flat out.** Of 129 µs, the three hops take 60, and the search 50. Half of the search is reading five pages of the process and asking what is mapped there. Skipping branches that led nowhere last time
made no measurable difference in this program. Keeping a search's result, and checking only its inputs, was not built.

**Lock, write, unlock** takes 1.4 r with an even delay of 2.9 ms, against a target of 3.2. On machines it was 2.7 and 3.1 r, since that row's r leaves out the page's chain. 671d199 had 2.6 r in the first of those sessions, so no gain shows there.

**A contended hand-over** takes three hops, and the holder's turn: its thread wakes, and then its agent. That turn was 0.7 to 0.9 ms on the machines, which is the whole distance: 2.3 r with r = 1.9 ms, and 1.7 r with r = 3.1.
Waking the next holder a hop early was not built.

## What went wrong
- The odds of finding a section were kept for each semaphore. Where a lock waits for zero and raises, its unlock looks like a take, and that take's failures silenced the lock.
- The shim's unwind table read the caller's frame from a word that `keyspan profile` does not keep, so profiles lost every `semop`'s source line. The word now looks like a frame pointer.
- Two planted bugs were missed at first. Every section in the workload wrote, which hid a stale read, and three spinners never make a queue.
