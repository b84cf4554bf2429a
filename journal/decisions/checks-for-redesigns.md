# Checks that a redesign can lean on

## Problem
The call path and the page path are about to change, and the simulator would not have noticed the likeliest mistakes. About 30% of its runs used
the default save policy, none ran a write proof, and a weakened release was caught in 3 seeds of 3,000. No workload looked for a late call.

## Choices
**Rehearse the crash.** A weak release shows only if its node crashes in the next moments and somebody then reads the page. So after each release
and each proven loop, the checker copies the page shards, expels the node from the copies, and asks them what is lost. It uses only a shard's
snapshot, expulsion and report, so it should outlive a new record of ownership.

Two other ways were not tried. Asking the node's cache for its rights would miss a save that is still on its way. A real crash after a release
gives a few trials in a run, where this gives one for every release.

**Mark planted bugs in the source.** A substitution needs a build for each bug, and breaks when the text changes. A mark moves with its code, and
whoever deletes it fails a test. A hook that only the simulator sets would leave the bug in the agent's binary, so the mark is the constant
`false` there, and `keyspan-sim` compiles the three marked files again. The older substitutions now ignore spacing and name no file.

**Demand one seed, but have many.** Any change to a protocol gives every seed a new history, so a bug that three seeds catch will one day be
missed. At the lowest rate below, 200 seeds all miss less than once in ten million changes. The four tests take 3 to 6 s in all.

| Bug | Seeds of 200 that catch it |
|---|---|
| a release that does not wait | 36 |
| a release that saves only its own process's pages | 16 |
| a proof that is one page too long | 28, of which 1 by a real crash |
| a take with no summons | 41 |

**Invariants sit behind one flag.** They walk the whole state, and try every sleeper's call again, so only random runs and random unit tests
switch them on. With two older bugs planted together, a skipped invalidation and a lost wake-up, 111 seeds of 200 failed. An invariant stopped
every one of them before a workload noticed: 83 for the first bug and 28 for the second.

**Bad luck in a shard must be shared.** `KS_BAD_LUCK` draws a number at each call, so two copies of a shard would diverge. `KS_BAD_LUCK_IN` hashes
the head's time for the step instead. It stays on when the faults end, since a tail may take a step after that moment and its head before.

**Two faults of the model.** Node ids were all odd, so only two of the four aggregators were used. Packets left before their processor time was
charged, and a turn that was set during another could start before that one's work was done.

## What it found
The invariants held in 12,000 random runs, on seeds 1 to 9,000. Two of those runs failed through the checker's own mistake: it expected a frozen
sleeper to stay counted after its node was expelled.

The two bugs in the product came from reading the code and then writing a scenario: [a dead process in a count](../bugs/heard-call-misses-latecomer.md)
and [a starved removal](../bugs/removal-goes-round.md). Random runs found neither.

## What it does not check
The simulated proofs are true by construction, so the analysis of x86 code is not tested here. Crashes are rehearsed only with strict saves, and the
page workload uses one key space.
