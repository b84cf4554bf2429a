# Pinning hot pages

## Problem
A page that N nodes write makes each wait for N moves, whatever the hold window. FIGURES_PROBLEM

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
(`src/pages/heat.cpp`) covers cooling, a single user, read-only spells and accesses that cannot visit. It cannot see
bursts: 32 nodes in tight loops interleave, and every visit looks like a saved miss. So the node marks a visit that
follows the thread's last within 250 µs, unless the thread is only watching one word. The constants were set by
reasoning about costs and were not swept.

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
- `src/pages/pinning_test.cpp` passed 1,500 seeds, and the simulator 5,000, with 10,840 pins and 387,212 visits. It
  caught both planted bugs in visits at its first seed.
- `tests/memory/test_pinned.py` runs real threads under signals, stops, kills, a debugger and a freeze.
  `tests/faults/pinned_test.py` has the history checker judge crashes while the litmus tests' pages are pinned.
- The imaging job made no visit at all on 8 nodes, with 32 or 64 workers: its tiles are fetched in runs, which never pin.

FIGURES_MISSES
