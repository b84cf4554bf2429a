# Tiles under a lock

## Problem
On 16 separate machines, 2 ms apart, an imaging job with 2 s of computing a machine took 33 s. Each shot adds to five
bands of 24 pages, each under a lock. Three shots in five cover the middle of the image, so the job's time is about the
time that a lock is held, times the number of shots.

Scans were the wrong tool. They knew a run's length only to within the last range mapped, so they rounded up, into a
band that another node had locked. They read ahead further still. Every copy left like that, and the last writer's
own, cost the next writer a recall.

## Choice
`src/core/pages/policy/habits.h` follows each thread in each segment from one release to the next.

- **It measures the run.** A write fault maps one page at a time, up to 64. Once a length is known, only its 8th page
  and its last are left unmapped. These faults are answered locally.
- **It asks for exactly that run.** The first read fetches it. The first write asks for one page, and the second for
  the rest.
- **It keeps no copy of a run that it had to fetch.** That alone would go on for ever for a tile that nobody else
  writes, so one run in 16 is kept: unless it is recalled, it is never fetched again. The directory could have
  remembered each page's last writer, but this needs no state there and no new message.

## Measured
Three nodes in the test cluster take turns at random bands. Round trips include the save, but not the lock.

| | round trips a band | waits a band | waits a run, lengths random from 8 to 64 |
|---|---|---|---|
| scans | 10.9 | 6.6 | 5.4 |
| habits | 4.6 | 3.1 | 5.5 |

`tools/demo --nodes 32 --workers 192 --shots 384 --receivers 2` on a quiet machine with 32 cores, three alternated
runs each: 6.3 to 7.1 s before, and 5.1 to 5.3 s after. The second pass fell from 2.4-2.8 s to 1.7-1.8 s. Pinning and
background filling arrived between the two commits too. Separate machines were not available to time it again.

## Rejected, all on paper
| Option | Saves | Why not |
|---|---|---|
| take the run for writing at the first write | one round trip of 4.6 | a thread that then writes one page would put 23 of others' at risk |
| take it at the first read | two | a node that only reads could lose pages |
| share a habit among a node's threads | most of each thread's first band | the same risk, for a thread that has never swept |
| send the release with the save | one | the set and the pages are in different shards. The release could take effect, and the save be lost |

## What went wrong
- Measuring page by page at first slowed long writes: a scan took each extra fault as a cue to ask for one page more,
  and a 64 MB rewrite waited 154 times, over the test's bound of 100. Scans no longer see those faults.
- The cache is not told which thread released. A run that is short of its habit is taken to have been cut by another
  thread, and goes on. In a real job, 4% of later bands still took 15 faults or more. The first guess, that a run
  was cut twice, changed little (3.3%). A trace then suggested two more causes: a release that took the last page just
  before it was written, and two adjacent bands that were then learned as one. With both handled it is 2.8%, of which
  two fifths follow a thread's first band. The rest are unexplained.
- A band's 96 KB is enough to be handed to a transport worker on every hop, which looked wasteful. With the threshold
  raised from 64 to 128 KB, a 16-node job on a busy machine was 8% to 15% slower in each of four alternated pairs. It
  went back. Why was not established.

## What is left
A thread's first band takes five times as long as its later ones. With 20 bands a worker, that was 22% of the time
spent updating. Two of the five waits from lock to lock exist only to keep the promise about lost pages.

## A second round
This replaces parts of the above.

- **The cache is told which thread released.** That replaced all the guessing about interrupted runs. Another thread's
  release still saves every page that may have been written, but leaves a waiting writer its unused rights, and leaves
  every thread its evidence.
- **A habit may be 512 pages long, and a jump starts a new run.** So it covers the rows of a slab. A run is measured page
  by page for 48 pages beyond its expected end, and then to a sixteenth. After 16 short runs in one spell a strided scan
  takes over, since a habit waits once for each.
- **After two runs of about one length, the first write takes the whole run.** This was rejected above. It widens what
  a crash can take by one run, once, from a thread that breaks its habit. But any lost page ends the job, and a band
  now holds its rights for one round trip less, every time. The [guarantee](../../docs/guarantees.md) says so, and
  `tests/faults/habit_test.py` finds exactly 24 and 400 pages lost after steady habits of those lengths, and one page
  after a single run. The simulator's checker no longer demands two written pages before it excuses a loss ahead.
- Taking the run at the first *read* was not needed: the pager now sees that the load of `a[i] += x` leads to a store.

A band waits once in the real job, and twice in the test cluster, which reads and then writes.
