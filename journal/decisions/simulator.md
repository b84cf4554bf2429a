# A seeded simulator of whole clusters

## Problem
The promises are about rare orders of events: a crash between a commit and its answer, a lease that ends as a cut
heals. A real cluster shows one such order every few seconds and cannot repeat it. Each layer's own random tests
passed, but none of them ran the layers together.

## Choices
**The seam is `node::Node`.** Everything above the sockets runs unchanged. The price is a model of the warden and of
the program server, about 400 lines that can drift from the real ones. Faking system calls under the whole agent
would avoid that, but cannot give userfaultfd or a cgroup freeze. It was not tried.

**Invariants with knowledge of true time, not a search for a linearization.** One thread knows the real order of
every store, so a load has exactly one right answer. For calls, workloads are shaped so that a wrong answer shows:
sums that must stay constant, numbered messages, a lock's owner checked against who can run. A search would accept
any workload, but each call left open by a crash doubles it. The history checker does that job on real clusters.

**A process for each seed.** A broken `KS_CHECK`, a hang or a leak then costs one seed, and no state passes between
seeds. A seed takes about 40 ms of a busy 32-core machine and covers about 18 simulated seconds.

**Faults say whom they may get expelled.** Any other expulsion fails the run. Likewise nine runs in ten never destroy
a last copy, so in them no loss has an excuse.

**Calm is checked as strictly as trouble.** At first the only demand for progress came at the end, with a minute to
spare. The checks that a returned node hands its pages back within 1 s, and that no receiver sleeps for 1 s beside its
message, found most of the bugs below.

## What it found
| Where | Bug | Seeds that showed it |
|---|---|---|
| replication | A caller acknowledged a new tail's notices to the old head, which had never made them and stopped on its invariant. Notices of a later epoch now wait for the map. | 26 in 3,000 |
| council | The cluster was founded anew, in silence, while a stalled member with no shards was still admitted. | 1 in 53,000 |
| council | A node cut from the leader alone knew of no live voter to relay through, and stayed expelled for good. | 1 in 10,000 |
| council | A draining node that was expelled left the map before it could hand its pages back. | 1 in 3,000 |
| council | A new leader seated a fourth voter beside a dead one and then abdicated, so the next crash cost the quorum. | 1 in 10,000 |
| pages | A read continued an old write scan and took write rights, so a reader's crash lost finished work. | about 1 in 2,000 |
| links | Each retry reset the time at which a peer counts as unreachable. A node behind a TCP-only block held writers up for over a minute. | 2 in 100 of one scenario |
| links | A complaint could get a node expelled just after a block had ended, without a fresh attempt. | 1 in 10,000 |
| links | Five ways to wait 2 s on a connection in TCP's back-off after a cut had healed (below). | from 1 in 1,000 to 1 in 50,000 |
| links | Replacing the connection to a relay silently lost the frames of the other streams on it, and each reset doubled their wait. | seed 3,897 of a run that was cut short |
| links | A relay's own stream waited 2 s on a connection that relayed frames had put in back-off. | 1 in 100,000 |
| council | Renewals found a way round a one-way cut but requests did not, so a move was never activated. | 1 in 100,000 |

The five: a bare acknowledgement, timed or prompt, put an unwatched connection in back-off (both go by datagram
now); a late acknowledgement made a stream forget a silence; a new agent inherited the
connection to its dead predecessor; a cut that cost only one or two pings did not count as a silence. Reading the same
traces showed that a relay's onward connection could be stuck as well.

No seed showed a wrong value, a lost or doubled message or a stale read.

## 100,000 seeds
`keyspan-sim --seeds 1..100000 --jobs 12 --probes` on the code of faf177c: 499 simulated hours in 443 s. **Two seeds
failed**, 44661 and 91643: the last two rows above. Both are about progress. They were fixed afterwards, and the
100,000 were not run again. Two earlier attempts were cut short to fix what they found: five failures in about 53,000
seeds, then one. One of those five, a 2 s stall after a cut, was not traced to its cause.

68 of 70 probes were reached. The rarest: a forced recovery of the council (7 runs), a hand-back under an older grant
(79), a relay asked to reconnect (163). The other two, a reboot of the whole cluster and a council that resumes from a
survivor's map, are reached by named scenarios.

## Where the simulator was wrong
- It drained nodes that were not yet members, and left a brief cut on for 2 s too long.
- It took the voters from a node's last news, and so sometimes destroyed a quorum that it meant to spare.
- One scenario waited for a load by a reader that was being expelled. It now waits to see whether the reader lives.
- After a TCP-only block ends, nothing tells a node so. The 10 s until its next attempt now count as part of the fault.
- The check on lost pages was tightened to "only pages that the node wrote, unless it wrote 8". Write-ahead then
  gained a rule for threads that have swept before, and the check follows that rule as docs/guarantees.md states it.

One finding stands as a limit. If a node dies just as it is seated beside a dead voter, two of four voters are dead.
The council recovers when they return, and needs an operator if both come back with empty disks.

## A second look at the checks that were changed
Five checks were loosened after they had failed. Each was judged again, against the promises, and where possible by
putting the old check back and running seeds 6,001 to 46,000.

| Change | Was the old check wrong? | Now |
|---|---|---|
| The 10 s after a TCP-only block count as part of the fault | It demanded more than is promised, but what it saw is real: 11 of the 40,000 seeds fail it, each within 4 s of such a block's end, and all pass with the 10 s. | Kept, and the wait is stated in docs/guarantees.md. The back-off stays: without it a slow handshake would be cut short for ever. |
| The lost-page check follows the habit rule | Yes: write-ahead is part of the design. But the new check was far looser than the rule. After one sweep, a node's crash excused *any* page of the segment. | Tightened: the page must lie just ahead of one that the node wrote, or as far along another row. A first version without rows failed one seed in 8,000, on a strided scan that keeps the rule. |
| The operator may force a recovery after two spoiled disks | Yes: with half the logs gone, the design asks for an operator. But it also counted old disks, which give no such right. | Tightened to disks that are really empty. |
| Disk damage, and leaving nodes broken, need a settled quorum | No. The first hid a council of two, in which one disk was half the logs, and the second a stale list of voters. The council has since been cured of both. | Both old rules are back, and none of the 40,000 fails by them. |
| The stalled-reader scenario waits to see whether the reader lives | Yes: a frozen reader that is about to be expelled never finishes its load. But neither version checked that the write had waited. | It now demands that, and that a stall under 2 s kills nobody. |

The same review read the council, replication, links and the offers, and found four bugs:

| Where | Bug | Shown by |
|---|---|---|
| council | With a lease of minutes, clock drift outran the fixed margin, and a node was expelled while its programs ran. | `long-lease-outlasts-clock-drift`, 16 seeds in 100 |
| council | A leader that fell behind was buried by retries, so 1,000 slow machines never started ([failure-detection.md](failure-detection.md)). | `--nodes 1000 --packet-us 60`, 6 in 6 |
| council | A new agent cut from the leader never joined, if the voters too reached the leader only through others. They now name such a node. | 1 seed in 30,000; `applicant-finds-a-way-round`, 100 in 100 |
| links | An agent that was stalled through a whole cut lost no ping, and waited 2 s on a connection in back-off. | seed 1508 at the time; `agent-stalls-through-a-cut`, 50 in 50 |

The last has the symptom of the 2 s stall that was never traced. That seed was not kept, so it may not be the same.

Two suspicions were wrong, and their scenarios stay. A council that is wiped and back within milliseconds does not
found a new cluster, since some survivor's report of its silent ward arrives first. And a claim on a previewed offer
takes nothing under the next head, since an offer's id holds the map's version.

Three weaknesses were left, and are in docs/guarantees.md:
- **A second founding** cannot be told from a first start. Either the first start needs an operator's word, or
  substitutes may never be a majority of the voters, and then machines can no longer crash in turn for good.
- **A newcomer that dies as it is seated** needs joint consensus to cure. It takes two crashes, the second within a
  tenth of a second of a given moment, and loses nothing.
- **A firm offer to a dead node** holds up calls on the set's other semaphores. Curing that needs offers that commit
  out of order, since even an unrelated post may make one.

## Can it fail?
`tools/planted_bugs.py`, with the first failing seed that the random runs reported:

| Planted bug | Seed | What it said |
|---|---|---|
| no stored result | 3 | a process got a lock that another holds |
| undo applied twice | 2 | a lock was given back twice |
| no fence | 2 | a node was expelled while its programs could act |
| no claim | 1,049 | a message was sent and never arrived |
| a skipped invalidation | 3 | a read of 0 where the latest store was 13 |
| no seal before a copy | 6 | an invariant in `replica.cpp` |
| a new leader forgets leases | 3 | a node was expelled while its programs could act |
| a lost page is served from its saved copy | 3 | a read of 114 where the latest store was 118 |
| no save before a release | 52 | SIGBUS on a page that no expelled node had out |

"No claim" is slow to show, since a dead receiver is blamed only when it is known to have been asleep. The tool
now runs the named scenarios too, one of which is that very race.

## 1,000 nodes
`keyspan-sim --nodes 1000` at 596f40d: 3,072 shards, 5 voters, about 6,000 processes, a round trip of about 2 ms and
60 MB/s a lane. It took 62 s of processor time. Messages are frames and datagrams, sent plus received. Peaks are over
250 ms. Processor time is not modelled, so the durations are lower bounds.

| Phase | Seconds | Messages: median node | Worst node | Peak a second | kB: median | Worst | Peak a second |
|---|---|---|---|---|---|---|---|
| start-up, spread over 2 s | 2.40 | 69 | 12,647 | 23,684 | 121 | 24,743 | 52,054 |
| the next 2 s, with no programs | 2.00 | 89 | 8,389 | 8,088 | 124 | 3,813 | 15,244 |
| one exclusive creation by all, then 20 opens each | 0.28 | 720 | 3,528 | 12,404 | 122 | 1,948 | 7,417 |
| load, with pauses of 0.2 to 20 ms | 1.04 | 3,585 | 11,848 | 13,164 | 880 | 6,954 | 7,270 |
| a crash under light load, until repaired | 0.30 | 107 | 1,173 | 4,632 | 19 | 678 | 2,681 |
| until its expulsion | 2.75 | 604 | 13,059 | 8,284 | 104 | 1,532 | 927 |

Two things grow with the cluster. At rest the busiest node handles about 4,200 messages a second, against 800 at 150
nodes, which fits a leader's renewals. And the storm leaves one node with about 1,000 connections, as a key that every
node asks for must.
