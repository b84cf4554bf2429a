# 1,000 machines

## The questions, written before the run

One machine of 32 cores is full with [400 nodes](before-1000-machines.md), and the simulator only guesses what it costs to open a million paths. No storm has ever finished on 1,000 real machines. A smaller cluster cannot answer these, since the paths grow with the square of its size.

1. Do the storms of 6,000 processes finish, with default settings and with nothing but Keyspan to warm the paths? How long do they take?
2. Has each exclusive creation one winner?
3. Does a crash under load leave a clean history?

The same bundle is rehearsed on three machines first.

## The run

This is one run of commit 00b6edf4. The machines were virtual, with one core and 4 GB each; the five voters and the first node had four cores. The median round trip, *r*, was 2.2 ms.
The agents rested for 60 s before the first job. **Six to ten machines at a time lacked a path to many of their peers**, some to over a third, so Keyspan relayed for them throughout.

    keyspan run -- sysv-bench create-race --node I --nodes 1000 --processes 6000    # and the other rows

| Job | Measured | Goal |
|---|---|---|
| `create-race`, ten times | one winner each time; answered in 0.26 s at p50, and 1.4 s at most | one winner |
| `open-existing`, the first storm | 33.7 s, or 15,000 *r* | 1,500 *r*: **missed** |
| `set-up-and-open` | 23.8 s | 30 s |
| its opening alone, which repeats the first storm | 3.9 s, or 1,800 *r* | 1,500 *r*: **missed** |
| `open-storm` | 27.3 s | 30 s |
| `attach-storm` | 1.26 s, or 570 *r* | 500 *r*: **missed** |
| `calls --variant barrier` | **no figure**: I gave it 40 s, and its calls were still flowing then | 20 *r* a round |

The first storm is nine times slower than its repetition. Node 0 had made all its gets within 10 s, and one get elsewhere took 16.6 s. In those 40 s the agents logged 4,300 new detours, most of all to the machines with missing paths, and only 11 in the next three minutes.
So the likely cost is finding those paths missing. Meeting peers after joining opens the paths that work, but it did not leave a detour ready for those that do not. The simulator's `--patchy` runs had no storm in them, so they could not show this.

The median agent used 9% of its core in `open-storm`, and its memory peaked at 41 MB. The largest took 153 MB. `ipcs` was not timed.

### A crash under load

    history-record run --nodes 1000 --load 2 --sets 13000 --queues 2000 --sample 101 --holders 7 --sleepers 1 --workers 7 --shares 128 --seconds 60

It asked for twice the customer's load and got 1.2 times: 70,000 `semop` calls and 46,000 messages a second. The median core was 70% busy, and its agent took 14%. The rest went to the programs, the network's tunnels and the host.
After 30 s a machine lost power while it held a `SEM_UNDO` lock for which 499 processes waited.

- The checker found **no wrong answer and no lost page** in 549,521 records, and only the dead node lost its programs.
- **It did reject the record as incomplete, by my mistake.** My script began the audit when node 0 had finished, and 260 other nodes ended up to 1.5 s later. That rule guards against checks that pass on nothing, and all the others still ran.
  The record shows that only accesses to eight pages were left by then, and that the audit read those pages 5 s after their last writes. I did not rent the machines again.
- The dead node was expelled 2.8 s after it was suspected. Sends and releases in the 5 s after the fault took at most 1.2 s, which is less than the longest before it.
- The last of the 499 sleepers had the lock 24 s after the fault, or about 39 ms a hand-over. An early version took 16 s here, so the [work on long lines](../decisions/barriers-and-long-lines.md) did not show on these busy cores.
- Five healthy nodes were suspected briefly during the whole run, and none was expelled.
- **Some pages that all 5,000 mixers share stalled for up to 20 s**, beginning 8 s after the expulsion. In those seconds one node was suspected four times, and its peers logged 562 detours to it. My guess is that it served those pages and that its one core was full. I did not trace it.

## What I would do differently

Starting the machines took 12 minutes and half of the run's 430 core-hours. The rehearsal on three machines could not show the audit's race, since their programs ended together: the nodes should meet before an audit.
