# The final check

The promises were listed afresh from the design and the manual by a reader who had written none of the code, and each was
matched with a check. `tools/check-promises` repeats the runs with new seeds, in 15 minutes on 16 busy cores.
It was last done after delegation, sections, zero permits and routes had come. The check before those is this file at 671d199, and that of 0.3.0 at b9a868f.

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
| Packets may be lost, repeated or overtaken | Recorded, swept and patterned, with random faults |
| A failed aggregator, lease relay or voter swap harms nobody else | Recorded: `weather_test.py`, `lease_relays_test.py`, `seats_test.py`. The first skips itself on a busy machine |
| With every listed machine down, programs freeze, and go on later | Recorded: `listed_test.py`. That one list never has two councils is only simulated |
| Whoever knows of a death sees its undo; a time-out fails no call whose semaphore is there | Real: `inquiries_test.py`, `deadlines_test.py` |
| Shared gets, full queues, `ftok`, static and traced programs | Recorded: `crowds_test.py`, `devices_test.py`, `traced_test.py` |
| Read-ahead, the cache's cap, `fork`, direct I/O and hot pages give no stale page | Swept; recorded in `pinned_test.py` |
| Private runs, pushed pages, patient requests and pages that come with a lock give no stale page | Patterned: stencils of three sizes with shared end pages, locks and a buffer pool |
| A delegated page is never stale, for its partners or a third node | * Patterned: `shortcuts_test.py`, with random faults. It waits until every node has transferred pages |
| One crash loses no delegated page that was released or only read, nor does the partner's crash after the repair | * Patterned: a node crashes at work, and straight after a release |
| Nothing is delegated within a `domain`, or with three copies | * Patterned: two neighbours crash with their rack; with three copies the counter stays at zero |
| A section that runs at its page runs once, and never inside an ordinary hold | * Patterned, with a `SEM_UNDO` lock. It waits until every node has run sections. Plain locks: `tests/memory/test_sections.py` |
| Under a zero permit nobody passes early, or passes a raised semaphore | * Patterned. The crash test waits for waits that were quicker than the network |
| Tiles read nothing stale, and lose only pages that they still write | * Patterned; * real in `exposure_test.py`. No counter shows that a route was followed |
| A large result over a cleared array is safe at its release | * Real: `exposure_test.py` |
| A listing has every set through any fault | * Patterned, for `/proc/sysvipc/sem` alone |
| A process's end is reported only once its pages are safe | `tests/memory/test_last_writes.py` |
| A parked spinner gets its lock alone, and a signal ends its wait | Swept, with spin locks under random faults and bad weather. Its place in the order and the 20 ms are checked only by `pinning_test.cpp` |
| A hot page keeps x86's memory order, and a write there is safe at once | Recorded, with litmus tests: `pinned_test.py` |
| A proof of a loop's writes takes only pages that the loop is bound to write | `risk_test.cpp` and `foresee_test.cpp`. No real crash is aimed at one |
| A slab that is swept in bands, or a run that is taken back, is saved once it rests | Only the simulator. A named race crashes the writer of such a slab |
| A release makes its process's pages safe, except private runs | Recorded for single pages. Patterned for results that are written once, and for buffers. `risk_test.cpp` |
| A released page is at risk again only after a cue that it has followed before | Recorded: the checker counts each node's cues |
| `pages.strict_saves` covers the whole node, and re-takes nothing | Recorded, with every node crashing in turn. `risk_test.cpp` |
| A guess takes no neighbour's slab, and no more than a sweep's length | Patterned; swept; real in `exposure_test.py` and `habit_test.py` |
| A dead waiter takes no lock's pages, and a node that only reads loses nothing | Patterned, after a wait of 1 s; swept |
| A page is saved within 200 ms, and unused rights go back as soon | Real: `exposure_test.py`, which allows 3 s. How soon a private run is saved has no check below 60 s |
| A lost page is named, awaited, handed back or cleared; a lost shard gives EIO, and others can still be created | Real: `loss_test.py`, `tests/memory/test_lost_pages.py` |
| A head that moves loses and repeats no call | Patterned: each node in turn makes most calls, and a head is seen to move |
| No call can tell that an unlock went under a permit | Recorded. Patterned: another node hears of the unlock outside Keyspan, and looks |
| Key spaces with the same keys stay apart, and a removal frees all | Patterned: two at once, removed after each fault |
| Only the user who asks for too much memory fails, and a repair still fits | Real: `tests/memory/test_budget.py`. Patterned beside a stopped hog |
| A large shard moves in pieces; a slow `fork` or a poisoned page spares the node | `replication_test.cpp`; `tests/memory` |
| Inline calls, `/proc`, `ps`, Slurm's cgroups and named semaphores give Linux's answers; no bystander stalls | `tests/clients`, without faults |
| The last release's council log and key open | `tests/upgrade` |
| With `save_before_release = false`, only quiet pages are safe | Recorded: `crashes_test.py` |
| `save_alongside` and `risky_write_ahead` risk more pages, but give no stale one | No standing fault test. With both set by hand, one recorded, one swept and one patterned run passed on cbaf7f3 |
| Above 64 and 200 nodes, faults are noticed later | Not checked here |
| Clocks may drift a little; a dead node's last call never follows its undo | Only the simulator and unit tests |
| Calls resume in about a second | `bench/failover`, which was not run here |

## Results

Every run used seed 524057367. The whole check is every case of `tests/faults`, patterns, sweeps and shortcuts with up to 8 random faults, two runs at 1x offered,
5,000 simulator seeds, 126 named races with 5 seeds each, and the demo. It had 16 of 32 cores, on a machine with 30 to 50 runnable threads.

| Commit | What ran | What did not pass | `semop` a second at 1x offered |
|---|---|---|---|
| 295db22 | the whole check, 147 commands; then 10,000 more simulator seeds | one simulator seed: the guess at a buffer, below | 6,100 and 6,600 |
| 37cc16e | the whole check, 148 commands | one run of patterns: the released buffer, below. The aggregator case skipped itself | 7,300 and 8,900 |
| 2a2e8e8 | the simulator, patterns, sweeps, shortcuts and the demo; `exposure_test.py`, `habit_test.py` and `loss_test.py` | `wave-is-learnt-cheaply`, with 2 of 5 seeds | not run |

On 2a2e8e8 the patterns ran with a trial excuse for a buffer that the dead process had written three times in a row. It was not kept.
On 295db22 the shortcuts met 21 random faults, and 10 runs with two crashes each.

## What it found

No run gave a stale value, or a wrong answer to a call. As in the check before, what failed was the rule about which pages a crash may take.

- **A route kept the rights to pages that its thread had given up.** A tile went from six pages a row to two, and a crash 30 or 100 rounds later lost 172 to 256 of the others. The manual allows eight rounds, but
  a route's pages were left to fault only in laps 15, 63 and every 128th. Writes are now checked in every eighth lap, and `exposure_test.py` keeps the case. Rows that nobody else reads are a private run,
  and so wait longer: they were still lost after 30 rounds with no pause, and safe after 12 rounds of 50 ms.
- **A guess at a buffer took another node's data** (simulator seed 524060992 on 295db22). A thread that had been writing a slab of 21 pages wrote page 0, and asked for a buffer of that length. The shard saw a run of 18 pages that was all
  another node's, and granted it. That node had written only the first two. The rest were its own wrong guess, which counts as written. The crash lost a page that nodes had never written in turn. That guess was removed, and the seed passes.
- **A pool lost a released buffer,** in one run of `patterns_test.py` on 37cc16e. The test is unchanged, and is probably stricter than the manual: a buffer of 80 KB that goes to one node three times in a row is a private run.
  The failed run did not record who had written it. A copy of the test that did lost a released buffer in 3 of 72 jobs with a crash, and each time the dead process had written it the last three times. So the test can fail again.
- **The check missed a loss that the ordinary suite then met.** On 37cc16e the sweeps with `fork` lost 65 released pages, to the rule that made a long run private at its second write. The same case had passed here. That rule was removed in 2a2e8e8.
- **Without that rule, `wave-is-learnt-cheaply` fetches more than its bound:** 1,202 pages for 680, and 775 for 272. That costs only time.
- **Ordinary holders can keep sections from ever running.** At a round trip of 10 ms, five holders that each came every 0.4 s kept the lock taken, and for 90 s some node ran under ten sections. All lockers went on at an even pace,
  so this costs only time. It failed one run of the new test, whose holders now come more rarely on a slow network.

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

In the check before, one run of `patterns_test.py` each, with three faults and a bug from `tools/planted_bugs.py`:

| Bug | Result |
|---|---|
| `push-ignores-a-writer`, `patient-grant-leaves-copies` | Stale values, in the first round |
| `no-save-before-release` | **Missed:** few crashes fall just after a result's release |
| `permit-not-recalled` | **Missed,** with two faults. The simulator's named races are the evidence for permits |

With `shortcuts_test.py`:

| Bug | Result |
|---|---|
| `delegate-yields-a-page-in-use` | A stale value, in the first round |
| `section-permit-not-recalled` | Sections inside an ordinary hold, in the first round |
| `delegate-saves-unconfirmed` | **Missed,** even with the partners cut apart just before the crash: that must fall between a write and its release. The simulator is the evidence |
| `zero-permit-not-recalled` | An agent stopped at a broken invariant. The bug had not compiled before |

When a parked thread's lock was taken on a copy of the page, all four spinning sweepers reported lost updates within ten additions.

## Tests that were changed

| Test | Verdict |
|---|---|
| `poll_policy_test.cpp` | A new policy, with bounds on both hits and time spent. No promise is involved |
| Barrier scenarios | The same limits or lower, but for `barrier-with-gates`: its first round, before the head moves, now has none. `equal-takes-pass-a-dead-sleeper` keeps all its checks |
| `risk_test.cpp`, `test_networks.py` | Stricter |
| The aggregator case of `weather_test.py` | The same limits and faults. It ran and passed here |
| `large-result-is-safe-at-its-release` | Weaker while a run could be private at its second write. That rule has gone, and the first write holds data again |
| The loss oracle's habits and proofs | Weaker, within the manual's "now or before" and "bound to overwrite". Its allowance of twice an earlier run is wider than the manual, as before |
| `pool-changes-hands-by-the-buffer` | A looser bound on waits, since the guess that it measured was removed. No promise is involved |
| `processor_test.cpp`, `bench/hot.cpp` | Nothing that a program can do has lost its check |
