# The final check

The promises were listed afresh from the design and the manual by a reader who had written none of the code, and each was
matched with a check. `tools/check-promises` repeats the runs with new seeds, in about nine minutes on 32 busy cores.
A second such reader repeated the list and the runs after the last changes to the page code. The check of 0.3.0 is this file at b9a868f.

## Promises and their checks

*Recorded* means the history checker on a real local cluster under load. *Swept* and *patterned* mean that `faults-sweeper` or
`faults-patterns` runs too, and judges each access against a file that all nodes map outside Keyspan. *Real* means a real cluster with a
small program of the test's own. Files are in `tests/faults` unless a folder is named. A star marks what this check added.
Rows that name only other folders or unit tests were matched by reading, and not run here.

| Promise | Check |
|---|---|
| P0 to P4: no repeated call or invented EINTR; one creator; all or none, and undo once; each message once and in order; never stale | Recorded, in every scenario. The load uses the common calls only; the rest are compared with the kernel without faults |
| P5: a minority waits | Recorded, for one node. For two, only that their history fits one order |
| Crashes, stalls of agent or warden, cuts, relays, firewalls, outages, wall clocks, bad disks, drains, three copies | Recorded: `crashes_test.py`, `stalls_test.py`, `cuts_test.py`, `firewalls_test.py`, `disks_test.py`, `stops_test.py` |
| Packets may be lost, repeated or overtaken | Recorded, swept and * patterned, with random faults |
| A failed aggregator, lease relay or voter swap harms nobody else | Recorded: `weather_test.py`, `lease_relays_test.py`, `seats_test.py`. The first skips itself on a busy machine |
| With every listed machine down, programs freeze, and go on later | Recorded: `listed_test.py`. That one list never has two councils is only simulated |
| Whoever knows of a death sees its undo; a time-out fails no call whose semaphore is there | Real: `inquiries_test.py`, `deadlines_test.py` |
| Shared gets, full queues, `ftok`, static and traced programs | Recorded: `crowds_test.py`, `devices_test.py`, `traced_test.py` |
| Read-ahead, the cache's cap, `fork`, direct I/O and hot pages give no stale page | Swept; recorded in `pinned_test.py` |
| Private runs, pushed pages, patient requests and pages that come with a lock give no stale page | * Patterned: stencils of three sizes with shared end pages, locks and a buffer pool |
| A parked spinner gets its lock alone, and a signal ends its wait | * Swept, with spin locks under random faults and bad weather. Its place in the order and the 20 ms are checked only by `pinning_test.cpp` |
| A hot page keeps x86's memory order, and a write there is safe at once | Recorded, with litmus tests: `pinned_test.py` |
| A proof of a loop's writes takes only pages that the loop is bound to write | `risk_test.cpp` and `foresee_test.cpp`. No real crash is aimed at one |
| A slab that is swept in bands, or a run that is taken back, is saved once it rests | Only the simulator. A named race crashes the writer of such a slab |
| A release makes its process's pages safe, except private runs | Recorded for single pages. * Patterned for results that are written once, and for buffers. * `risk_test.cpp` |
| A released page is at risk again only after a cue that it has followed before | * Recorded: the checker counts each node's cues |
| `pages.strict_saves` covers the whole node, and re-takes nothing | * Recorded, with every node crashing in turn. * `risk_test.cpp` |
| A guess takes no neighbour's slab, and no more than a sweep's length | * Patterned; swept; real in `exposure_test.py` and `habit_test.py` |
| A dead waiter takes no lock's pages, and a node that only reads loses nothing | * Patterned, after a wait of 1 s; swept |
| A page is saved within 200 ms, and unused rights go back as soon | Real: `exposure_test.py`, which allows 3 s. How soon a private run is saved has no check below 60 s |
| A lost page is named, awaited, handed back or cleared; a lost shard gives EIO, and others can still be created | Real: `loss_test.py`, `tests/memory/test_lost_pages.py` |
| A head that moves loses and repeats no call | * Patterned: each node in turn makes most calls, and a head is seen to move |
| No call can tell that an unlock went under a permit | Recorded. * Patterned: another node hears of the unlock outside Keyspan, and looks |
| Key spaces with the same keys stay apart, and a removal frees all | * Patterned: two at once, removed after each fault |
| Only the user who asks for too much memory fails, and a repair still fits | Real: `tests/memory/test_budget.py`. * Patterned beside a stopped hog |
| A large shard moves in pieces; a slow `fork` or a poisoned page spares the node | `replication_test.cpp`; `tests/memory` |
| Inline calls, `/proc`, `ps`, Slurm's cgroups and named semaphores give Linux's answers; no bystander stalls | `tests/clients`, without faults |
| The last release's council log and key open | `tests/upgrade` |
| With `save_before_release = false`, only quiet pages are safe | Recorded: `crashes_test.py` |
| `save_alongside` and `risky_write_ahead` risk more pages, but give no stale one | No standing fault test. With both set by hand, one recorded, one swept and one patterned run passed on cbaf7f3 |
| Above 64 and 200 nodes, faults are noticed later | Not checked here |
| Clocks may drift a little; a dead node's last call never follows its undo | Only the simulator and unit tests |
| Calls resume in about a second | `bench/failover`, which was not run here |

## Results

On 83b3ba0, with seed 130477120, all 127 commands of `tools/check-promises` passed at the first try, and none skipped itself. They are every case of
`tests/faults`, the patterns and sweeps with up to 8 random faults, the two runs at 1x offered, 5,000 simulator seeds, each named race with 5 seeds, and the demo.
On the busy machine, 1x offered came to 8,700 and 9,100 `semop` a second. Up to cbaf7f3, the only later change to the product is a compiler flag for named semaphores.
The spin lock cases were added afterwards, and passed on the same product code. In one run of both, parked threads took their locks 36,000 times.

Earlier, on e354ecd, with seeds 575180374 and 466532848:

| Run | Result |
|---|---|
| All of `tests/faults`: 115 cases | 114 pass. The aggregator case skipped itself; it passed on eaf3c47 |
| Patterns, some flat out, and sweeps, with up to 8 random faults a run | pass. With the suite's, the patterns made 24 million accesses and 1.3 million calls, under about 30 faults |
| 10 random faults, and a holder's crash, at 1x offered | pass, at 7,000 and 7,800 `semop` a second |
| 5,000 simulator seeds, and 98 named races with 5 seeds each | pass |
| The demo | identical images |

## What it found

No run gave a stale value, or a wrong answer to a call. What failed was the rule about which pages a crash may take.

- **A result that was written once was lost after its release.** A wrong guess of a run's length maps pages that are never written, and
  each mapping counted as a write. After two, the real result looked like a third, and so like a private run. One real crash lost
  25 such pages, and 2 of 300 random unit cases did. Now pages beyond the last fault of a run that stopped short start their count again, and
  3,000 cases pass. Ignoring pages of zeros would have been simpler, but a wavefield that is mostly zeros must stay private.
- **A released record was asked for again as the call returned,** even under `strict_saves`. One of 103 cases lost it. That setting now
  forecasts nothing, and by default a mere release is a cue only in a process that has private runs.
- **A pool worker took a buffer that it had not been given,** in two crashes. Forecasts no longer claim other nodes' runs, and the test allows none.
- **A failover gave a small user ENOMEM** beside a stopped hog. The hog's copies took the room that it had had to leave: 220 MB of objects
  a node became 280 to 327. That excess no longer counts against other users. Sparing them only while shards moved did not help, since the layout stays
  uneven between moves. Several hogs of one size can still have this effect.
- **Ten of 103 cases failed because a release now covers its process,** not its node. That is a change of promise, and the checker follows it.
- **A node that had written 76 pages in a row held at least 81 ahead,** once. The first guess was a lock's forecast, but this was the node's first run. After a second,
  a slow sweep's own first pages become its forecast, and a sweep that outran a forecast took twice the excess ahead. 6e05d65 had meanwhile capped that at
  the length written. Of 1,600 random slow sweeps, 213 broke the bound on 51c9647, and none does now. `risk_test.cpp` keeps the case.
- **That first guess was true of other runs.** A lock's pages include those that were mapped beyond a run's end, and the node uses them for any process. In 4 of 3,000
  crashes in a unit cluster, that took up to 10 blank pages outside the sweep's bound. Learning only the pages that faulted would leave out the end of each run,
  so the manual now states it. The sweeper does not allow it, and may rarely fail for it.
- `lock-write-and-unlock-take-six-hops` took 6.7 hops with seed 845426770, on 5b8e582.
- Three tests were broken. `lease_relays_test.py` did not parse, `loss_test.py` never found shard 0, and one scenario divided by zero in 14% of seeds.

### Where the rule is wider than "only private runs"

Times are from a unit cluster with a round trip of 0.25 ms.

| A crash can also take | For how long |
|---|---|
| what another process of the node wrote before this one's release | up to 200 ms |
| the pages of a lock that a waiter had found free four times | between 0.5 and 5 ms of its wait |
| the released small records of a process that has private runs, while it waits | between 50 and 150 ms |
| other nodes' data under a lock that it holds, in the rest of its buffer, or in a shared end page | until its release |

### The simulator's rule is wider still

It excuses for ever a page that was written or guessed in two spells, and another node's data if the dead node ever wrote that page.
So its random runs do not check that a repeated page is safe at the release, and they missed the first three findings. Named races in
`working_set_scenarios.cpp` now check some exact cases. It now allows no such excuse
under `strict_saves`. The sweeper allows any written page of the lock that it held or was asking for.

## Can the new checks fail?

One run of `patterns_test.py` each, with three faults and a bug from `tools/planted_bugs.py`:

| Bug | Result |
|---|---|
| `push-ignores-a-writer`, `patient-grant-leaves-copies` | Stale values, in the first round |
| `no-save-before-release` | **Missed:** few crashes fall just after a result's release |
| `permit-not-recalled` | **Missed,** with two faults. The simulator's named races are the evidence for permits |

When a parked thread's lock was taken on a copy of the page, all four spinning sweepers reported lost updates within ten additions.

## What came of the load

The machine had three to four runnable threads for each core. At 1x offered, five nodes made 7,000 to 8,600 `semop` a second, stalls included.
With wide slabs in bad weather, `faults-weather` could not carry the pages: nodes were suspected before any fault, and one cluster was never whole
for 90 s. It was once the weather ended, and that test now uses narrower slabs.

In most runs beside the memory hog, and in some in bad weather, no head moved within 90 s. That costs only time, and its cause was not found. Only the
test with neither waits for a move.
