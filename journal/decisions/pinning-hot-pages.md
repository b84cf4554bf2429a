# Pinning hot pages

## Problem
A page that N nodes write makes each wait for N moves, whatever the hold window. With 32 nodes drawing tickets
from four pages 1 ms apart, a reader's p99 was 27 ms with no hold and 12 ms with the hold window, at over 550 moves a
page a second. Pinning gave 1.6 ms and 2 moves. Both ship, since bursts are 60 times faster on a page that moves.
[The figures of 0.3.0](../measurements/figures-of-0.3.0.md#hot-pages) are later ones. The misses at the end of this entry were taken up in
[lodging pinned pages](lodging-pinned-pages.md), [turns for bursts](turns-for-bursts.md) and
[hot pages under a lock](hot-pages-under-a-lock.md).

## What is sent to the shard
The starting design sends each faulting load, store or atomic as a call. On paper that fails three of the six
patterns. A spin lock would stay held for three round trips, a poll of a 32-row table would be 32 calls, and a
seqlock's reader would need six calls with no writer in between, so it might never finish. That version was not built.

Instead the thread goes to the page. The agent translates up to 48 instructions around the faulting one, and the shard
runs them in one step until one touches other memory or is unknown. A whole critical section is then one command, and
nobody sees the lock held. One missing instruction was enough to lose this: the benchmark's lock had a RIP-relative
`lea` in its critical section, and its median stall was 1.35 ms against 0.53 ms for a ticket (8 nodes, loaded machine).
A lock that is taken by calling a function still costs a visit for each part.

The node decodes, and the shard sees only a small checked form of the instructions. Flags are computed in software.
Using the processor's own would be shorter, but Intel and AMD differ in the undefined ones, and so would two copies.

## A pin is only advice
There is no change of mode to agree on. A visit waits in the page's queue and recalls copies as a request does, so
visits and moves are correct in any mixture. The pin decides only whether the shard answers a request with the page or
with "visit", and whether it declines a visit. The thread is stopped from before the command until after the answer,
so the step is atomic and in program order, which is stronger than x86 requires.

## Choosing
The shard keeps a shadow of who would hold copies, and so knows which visits saved a miss. One credit counter a page
(`src/core/pages/hot/heat.cpp`) covers cooling, a single user, read-only spells and accesses that cannot visit. It cannot see
bursts: 32 nodes in tight loops interleave, and every visit looks like a saved miss. So the node marks a visit that
follows the thread's last within 250 µs, and twelve of those make the thread fetch the page, unless it is only watching
one word. The constants were set by reasoning about costs and were not swept.

Two versions of this were wrong, and only the benchmark showed it:
- Runs of 1,000 tickets stayed pinned, at 28,000 a second against 1.8 million when moving (7fe28ec). Slow wake-ups broke
  the streak, and two loads in a row counted as watching. The gap is now also measured in the thread's processor time,
  and watching takes five looks (f7162fc): 1.7 million.
- A rebuild moved the benchmark's critical section across a code page. It then took two visits, and the threads spinning
  behind it earned the page credit: 1,300 a second against 1.8 million (8 nodes, loaded machine). Spinning now earns
  nothing, and code is read across pages of one mapping (abc31b4): 1.2 to 1.6 million.

## Stopping the thread
Only ptrace leaves the program's signals alone. Three hazards shaped the code, all found by reasoning:
- Interrupting a thread that faulted inside a system call can cut the call short. `/proc/TID/syscall` is read first,
  and also gives the instruction's address, so unknown instructions never meet ptrace.
- A process that is killed in mid-visit would have its undo applied while its store was still on the way.
  `PTRACE_O_TRACEEXIT` keeps it from ending until the shard has answered.
- An expelled node's late store could reach a page shard that has not yet heard of the expulsion, after another shard
  has passed on its lock. Shards therefore decline visits from a node as soon as it is suspected.

A fourth was missed at first: a fault names its thread in the thread's own pid namespace, so a user could have had another
user's thread stopped. The agent now checks that the thread belongs to the faulting process.

## How it was checked
- 6 million random instructions agreed with an AMD EPYC in registers, memory, defined flags and vectors, up to AVX-512.
  Three planted bugs were caught: no zero extension, a wrong adjust flag, and a VEX load that kept bytes 32 to 63. No
  Intel processor was tried.
- `src/core/pages/testing/pinning_test.cpp` passed 1,500 seeds, and the simulator 5,000, with 10,840 pins and 387,212 visits. It
  caught both planted bugs in visits at its first seed.
- `tests/memory/test_pinned.py` runs real threads under signals, stops, kills, a debugger and a freeze.
  `tests/faults/pinned_test.py` has the history checker judge crashes while the litmus tests' pages are pinned.
- The imaging job made no visit at all on 8 nodes, with 32 or 64 workers: its tiles are fetched in runs, which never pin.

## The targets that are missed
Flat-out throughput, growth to 64 nodes and the bystanders' p99 seem to share one cause: a visit is three messages and
about six wake-ups, and the whole machine carries about 25,000 visits a second.

**Profile** (loaded machine). Flat out on 32 nodes, the median visit spent 22 µs reading code and attaching, 22 µs
stopping, 14 µs releasing, and 2,050 µs at the shard and on the way. Ptrace was expected to be the cost, and is not.
On 24 nodes the two busiest agents used 45 and 39 µs of processor a visit, and the rest 248 µs together. In the busiest,
the kernel had 46% of the samples, mostly switching and waking, TLS 14%, and the interpreter under 1%.

| Attempt | Tickets, 1 ms apart: read p99 | Flat out | `semop` p99 meanwhile |
|---|---|---|---|
| none | 1.05 ms on 8 nodes, 1.56 on 32, 2.97 on 64 | 23,800 a second | 1.55 ms on 32 |
| the agent polls for 400 µs while a visit is open (1a2a1f2) | 0.89 on 8, 1.54 on 32 | 24,300 | 1.06 |
| the four pages on four shards, by placing them 1 MB apart | 1.21 on 32, 5.41 on 64 | not run | 1.06 |

These are single runs. Polling took the median from 0.83 to 0.61 ms, but moved neither the p99 nor the throughput, and
spends cores that programs need, so it is not kept. Separate shards carried no more on 64 nodes (23,000 a second against
24,000), so giving each pinned page its own shard was not built. On separate machines it may yet matter. Answering loads
without the tail would save a message, but needs a lease on the head, which the shards do not have.

The plain protocol is also less slow flat out than the target assumed: a node makes many accesses in each turn, while
the others starve. Its least-served node got 7% of a fair share of the spin locks, against 64% with pinning.
