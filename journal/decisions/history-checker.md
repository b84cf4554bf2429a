# Checking real histories without a search

## The problem
The simulator runs the protocol, but not the shim, the pager, the warden or the kernel. Those need a judge that sees
only what programs see. It has to cope with hundreds of calls blocked on one object for a whole lease, with processes
killed in mid-call, and with 1,000 machines whose clocks differ by tens of milliseconds and whose records must fit
in 64 MB.

## Options
1. **A general linearizability search** (Wing and Gong, as in Knossos or Porcupine). Dropped on paper: its cost is
   exponential in the calls that overlap, and a failover makes all of them overlap. So does clock skew.
2. **Counters only**: each process checks invariants, and totals are compared at the end. Cheap, but it cannot see an
   undo that came too early or a stale read. Kept for the objects that are not sampled.
3. **A workload that reveals its order** (chosen; the idea is Elle's). `semop` returns nothing, so taking a lock also
   raises a ticket counter in the same call, and the holder reads it with GETALL. Each word of memory counts up.
   Locks, words and ids are then all registers with known versions, and one graph over all objects holds the order.
   A cycle needs no clock, and the litmus tests need no code of their own in the checker.

The price is one GETALL for each watched lock, and a workload that is not free-form. The differential tester covers
free-form calls, without faults. A call in flight at a death is a budget of one unexplained version, which is more
lenient than trying each outcome. The checks of queues and keys are by known patterns, and are not proved complete.

At 1x with one object in 30 watched, 10 s made 5.0 MB of records, 0.83 MB after xz, checked in 0.13 s. On the bare
kernel with clocks set up to 29 ms apart, that run passed with a skew bound of 50 ms and broke seven rules without.

## What it found
**Write-ahead lost other nodes' finished work.** Two of the first 25 scenarios, and two of nine random runs, gave
SIGBUS for pages that the dead node had never written. In one, a process had written four hot pages that lay five
apart, in random order; that looked like a strided scan, and the crash took the next two. In another, one write every
2 s at a stride of 35 pages lost four more. The pages really were out for writing, so a checker that trusted the
directory would have passed them. This one asks what the *program* wrote. Write-ahead now needs a long, unbroken
spell, and the next 30 random runs, of 15 faults each, were clean. A crash in mid-sweep can still take untouched
neighbours. The recorder has no sweeps, so it does not measure that.

No run on unplanted code has shown a wrong value, a lost or repeated message, or a wrong undo. That includes all 30
scenarios and six more random runs at 28b3271 with pages hot enough to be pinned, as `keyspan status` showed at that
page load.

## Planted bugs
On a five-node cluster at 0.1x, under a leader's crash and two cuts:

| Bug | What failed |
|---|---|
| no stored result | impossible semaphore values; in a second run, the scenario timed out before the checker ran |
| undo applied twice | impossible values; a `semop` or undo repeated; a cycle |
| no fence | an undo while its process still ran; stale reads; the SIGBUS rule |
| no claim | a message went to a dead receiver |
| skipped invalidation | stale reads; lost writes; a cycle |
| no seal | the scenario timed out before the checker ran |
| a new leader forgets leases | the SIGBUS rule |
| no save before release | the SIGBUS rule |
| a lost page reads as its saved copy | lost writes; a cycle (**missed** at first) |

## What was wrong in the tests
- The first planted-bug run "caught" the missing fence by the SIGBUS rule alone, in a tree that still had the
  write-ahead bug. That proved nothing, and was run again after the fix.
- Even then no early undo was reported. With a gate on every node, each gate's only sleeper was on the holder's own
  node, and died with it. Sleepers now wait for the next node's gate.
- A lost page needs an unsaved write at the instant of the crash, which saving before release makes rare. The
  scenario with that setting off was added to the planted-bug command.
- The clock test looked for a faked year in the log of a node that had nothing to log. It now reads the leader's
  line about the expulsion.
