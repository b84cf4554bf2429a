# The final check

The promises were listed afresh from the design and the manual, by a reader who had written none of the code, bar the one fix below. Each
was matched with a check. The results are in [the figures of 0.3.0](figures-of-0.3.0.md#runs-under-faults). This is the check of
3d6bb5a, repeated on e547405. Those of 07a678f and e2eb77e, with their findings and planted bugs, are this file at 2d78b89.

## Promises and their checks

*Recorded* means the history checker on a real local cluster under load. *Swept* means that `faults-sweeper` runs too,
and judges each access against a file that all nodes map outside Keyspan. *Real* means a real cluster with a small
program of the test's own. Files are in `tests/faults` unless a folder is named. A star marks what this check added.

| Promise | Check |
|---|---|
| P0 to P4: no repeated call or invented EINTR; one creator; all or none, and undo once; each message once and in order; never stale | Recorded, in every scenario. The load uses the common calls only; the rest are compared with the kernel without faults |
| P5: a minority waits | Recorded, for one node. For two, only that their history fits one order |
| Crashes, stalls of agent or warden, cuts, relays, outages, wall clocks, bad disks, drains, three copies | Recorded: `crashes_test.py`, `stalls_test.py`, `cuts_test.py`, `disks_test.py`, `stops_test.py` |
| Parcels arrive once and in order, though packets are lost, repeated, overtaken or 5 s late | Recorded, with random faults: `weather_test.py`. Every other scenario can run in such weather too |
| A funnel that fails only loses parcels | Recorded, on 24 nodes: the busiest peer is cut, stalled and crashed, then the crowded node. Byte counts show that funnels are in use |
| A get that shares a command is never stale | Recorded, with six or eight racers on a node: `weather_test.py`, `crowds_test.py` |
| A full queue keeps order and loses nothing while new senders pass | Recorded: `crowds_test.py`. How long a blocked sender waits is not judged |
| One file has one key and one device number, through crashes | Real: `crowds_test.py`, and * `devices_test.py` with separate mounts. Shared file systems are tested without faults, and only through FUSE |
| With every listed machine down, programs freeze; they go on after a restart, a wipe, a heal or `force-council` | Recorded: `listed_test.py` |
| One list never has two working councils | Simulated only: three named races |
| With no relay for a pair, the node that reaches fewer is expelled; a badly placed leader hands over | Recorded: `cuts_test.py`, `firewalls_test.py`, * `seats_test.py`. Random lasting cuts are simulated only |
| TCP blocked while UDP passes: a pair is relayed, a walled machine expelled | Recorded: `firewalls_test.py` |
| A missing path is bridged within a second, at 1,000 nodes too | Recorded for a pair, without the time. The time and the size are simulated only |
| Read-ahead, habits, deferred drops, the cache's cap and `fork` give no stale page | Swept, with random faults and in bad weather: `sweeps_test.py` |
| A page that is pinned for I/O keeps the device's write | Swept, with O_DIRECT. Other routes are tested without faults, in `tests/clients` |
| Threads that take turns at hot pages lose no write | Swept. Visits and lodging are recorded in `pinned_test.py` |
| A lodged page whose host is lost gives SIGBUS, and never its home's older copy | Real: `lodging_test.py`. It cannot choose the host: three of its first four runs lost such pages |
| A crash loses only pages written since the last release, and a bounded run ahead | Swept; real in `exposure_test.py` and `habit_test.py`; recorded for single pages |
| A node that only reads loses nothing | Swept |
| A page is saved within 200 ms; a pinned page's write is safe at once | Real: `exposure_test.py`. CI allows 3 s. The longer time past 64 MB has only a unit test |
| A lost page is named and handed back; a lost shard gives EIO until `accept-loss` | Real: `loss_test.py` |
| Whoever knows of a death, by any route, sees its undo, detach and sleepers gone | * Real, beside the recorded load: `inquiries_test.py`. The asked node, the home or the tail crashes or is cut off while the question is open; then random faults |
| A sleeper that was served and then killed keeps what it got | Real, through cuts of up to 0.8 s: `tests/clients/test_ends.py`. A model test has random orders. Nothing crashes the home then |
| A time-out or signal does not fail a call whose semaphore or message is there | Recorded, by chance. * Real: `deadlines_test.py`, for a suspected node. A frozen one has unit tests |
| A steward that fails costs nobody else a lease, and its late grants extend none | * Recorded, on 24 nodes: `stewards_test.py`. Packets show who is a steward |
| A voter swap survives the newcomer's death; a fault of either other voter only delays it | * Recorded: `seats_test.py`. A delay of 20 ms holds the swap open |
| A council log written by the last release opens | * Once, by a script that was not kept: see below |
| A large segment is freed, or handed back, off the loop | Real: `tests/memory/test_large.py`, with one cut. No recorded run removes a large segment |
| A dead node's last call never follows its undo | A unit test. The history checker rejects it for `msgsnd`, but no scenario aims at those few milliseconds |
| Static and traced programs keep P0 to P4 | Recorded: `traced_test.py` |
| Remote `kill`, futex wakes, `shm_rss` and the rest of the filter keep their meaning | Compared with the kernel, without faults |
| Clocks may drift a little | Simulated only |
| Calls resume in about a second | `bench/failover`, which was not run here |

This machine's kernel has no netem, so `faults-weather` carries the packets through a TUN device. Its delay is also
what lets funnels form on one machine.

## What it found

- **A wrong answer, in code that had been released.** One of 85 fault cases failed on 755c45a: `msgrcv` gave EINTR,
  though a message had been in the queue throughout. The receiver had been interrupted behind a dead node's offer. When that
  lapsed, its own node was still frozen and declined, and the home failed every interrupted sleeper that could take no offer. The
  same gave `semtimedop` EAGAIN on a free semaphore if its node was suspected. Four unit cases and both cases of `deadlines_test.py`
  failed until 4a1d249. The checker wrote that fix, and another reader landed it. The simulator had missed the bug.
- **Seed 19107851 failed on 3d6bb5a,** alone of 138,000. A page that nobody wrote gave SIGBUS. A thread wrote pages 0 to 2 at random
  while another node read them. Those faults looked like one row, and `Scan::note_access` counted repeats toward the
  32 that prove a sweep. Printing its guesses showed it taking pages 3 and 4, just before its node crashed. That function was the same in 2d78b89; the oracle is
  what got stricter. Since e547405 only pages past the furthest so far count. By reading, that can only lower the count. The seed
  passes, but its history differs from 12.63 s on, so the new unit test is the better proof.
- **Seed 12322740 is fixed.** It had been declared so by reading. On c638d8a with only the one line of 321079f added, the trace is
  the same for 2,193 lines. Then the `semop` gets 0 where it got EAGAIN, and the run passes.
- **An old log opens.** Five agents of e2eb77e, whose product code is 2d78b89's, replaced two voters and were all killed. Agents
  of 3d6bb5a started on those folders, recovered the council from the newest log, and served. No test keeps this so.

### What a crashed holder now stalls

Five nodes, one run each, with a call begun just after the crash. The crashed node held no copy of the object.

| Call | The dead process had | e2eb77e, ms | 3d6bb5a, ms |
|---|---|---|---|
| take, post or `GETVAL` | an adjustment to another semaphore of the set | 3 to 7 | 3 to 4 |
| lock or `GETVAL` | locked and unlocked | 2 to 3 | 1 to 3 |
| take or post | an adjustment to the same counter | 5 to 12 | 184 to 193 |
| `shmat` | attached | 6 | 186 |
| try-lock, `GETVAL` | an adjustment there | 6, 17 | 2,878 |
| `semtimedop` for 50 ms | the lock | 52 | 2,880 |
| post | posted with SEM_UNDO, and that was taken | 3 | 2,872 |
| `IPC_STAT` of a set | locked and unlocked | 10 | 2,878 |
| `IPC_STAT` of a segment; `shmat` of a removed one | attached | 4 | 2,872 |
| `GETNCNT` | a thread asleep | 7 | 2,874 |
| `ipcs` | all of these | 1,025 | 3,527 |

The fast answers were those for a live process. The manual had left out the post, the set's `IPC_STAT` and `ipcs`; it now has them.
With the leader crashing as a holder of 200 sleepers at 1x offered, three alternate pairs gave 11,700 to 12,000 `semop` a second
before and 9,400 to 10,700 after, stalls included, on busy cores. That load makes a `GETALL` for each lock.

The three pairs ran on 3d6bb5a. Its other runs at 1x gave 7,300 to 9,400, and e547405's gave 6,200 to 7,900. Those shared their cores
with many other runs, and were not made side by side.

## Can the new checks fail?

| Check, on earlier code | Result |
|---|---|
| `inquiries_test.py` on e2eb77e | All 7 cases fail: a dead holder is still counted |
| The newcomer's crash in `seats_test.py`, on e2eb77e, matching that version's log line | Fails: the council never has three live voters again |
| The hand-over in `seats_test.py`, on e2eb77e | Fails: the leader stays |
| `deadlines_test.py` on 406649f | Both cases fail with EAGAIN |
| `stewards_test.py`, `devices_test.py` | Not shown |

The new tests had two faults of their own. The swap test makes its own weather, so its six cases could not start in a run that was all in bad weather;
its name now says so. `deadlines_test.py` raised an error if it looked before the sleeper had arrived.

## A second reading of changed tests

Every change to an existing test, oracle or scenario from 2d78b89 to e547405. No recorded scenario's limit, timing, workload
or seed was eased.

| Change | Finding |
|---|---|
| The `ftok` crash test shares one mount namespace | **Looser.** Nodes no longer differed in their device numbers, and 80 colliding files became 40 pairs. `devices_test.py` restores the first |
| Two `ftok` tests with a job's private mounts are gone | **A promise withdrawn.** Such mounts at one path gave one key, and a conformance case now demands different ones. `test_keys.py` has both tests with the machine's mounts. The changelog gives the step |
| A shared file's key is compared without its device byte | Sound: `test_keys.py` compares the whole key with libc's formula |
| The file key unit tests | As strict. A full record now keeps its keys, where it forgot the oldest |
| The manual's write-ahead bound | **Weaker in words:** rough strides, reads just ahead and steps now continue a sweep. It describes what the code already did. The sweeper's and the history checker's rules did not change |
| The simulator's write-ahead oracle | Stricter on the whole: it follows each thread, and has found [five bugs](bounding-write-ahead.md). It allows an eighth more than the manual, and all pages between a stride's rows |
| The simulator demands a dead process's undo on every node, not only its own | Stricter |
| The twin test | Its old modes must still be exact, and now count stopped sleepers too. In the new mode, one warning about two ends excuses a whole run, for fewer than 10% of seeds |
| The differential tester asks for status at once after an exit | Stricter |
| `LateNewsDoesNotHideALaterUse` suspects the silent node | Sound: the home sees the same order, and must give the same pid. It gives up that `shmat` passes a silent attacher, which is the 0.2 s above |
| `TheWakerOfACountedSleeperWaits…` until expulsion, not suspicion | A longer stall for a stricter answer. It demands the wait, and new tests demand the answer. The manual says so |
| The firewall test moved | Stricter: it names the one node that may be expelled, and adds the leader and a pair |
| `verdict` demands a whole status at the first try | Stricter |
| The install test's overlay has `xino` | Sound for what it checks. Without it, programs on an overlay root get the warning about doubtful keys, as the manual says |
| A leader of 1,000 may send 300 messages a second, not 2,500 | Stricter |
| The fakes of memory, of the cluster and of the simulator's programs follow new interfaces | As strict |
