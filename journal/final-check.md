# The final check

The promises were listed afresh from the design and the manual, by a reader who had written none of the code, and each
was matched with a check. The results are in [guarantees.md](../docs/guarantees.md#evidence). This is the check of
07a678f. That of af7ed3a, with what it found, is this file at 3f67cd8.

## Promises and their checks

*Recorded* means the history checker on a real local cluster under load. *Swept* means that `faults-sweeper` runs too,
and judges each access against a file that all nodes map outside Keyspan. *Real* means a real cluster with a small
program of the test's own. Files are in `tests/faults` unless a folder is named. A star marks what this check added.

| Promise | Check |
|---|---|
| P0 to P4: no repeated call or invented EINTR; one creator; all or none, and undo once; each message once and in order; never stale | Recorded, in every scenario. The load uses the common calls only; the rest are compared with the kernel without faults |
| P5: a minority waits | Recorded, for one node. For two, only that their history fits one order |
| Crashes, stalls of agent or warden, cuts, relays, outages, wall clocks, bad disks, drains, three copies | Recorded: `crashes_test.py`, `stalls_test.py`, `cuts_test.py`, `disks_test.py`, `stops_test.py` |
| Parcels arrive once and in order, though packets are lost, repeated, overtaken or 5 s late | * Recorded, with random faults: `weather_test.py`. Every other scenario can run in such weather too |
| A funnel that fails only loses parcels | * Recorded, on 24 nodes: the busiest peer is cut, stalled and crashed, then the crowded node. Byte counts show that funnels are in use |
| A get that shares a command is never stale | * Recorded, with six or eight racers on a node: `weather_test.py`, `crowds_test.py` |
| A full queue keeps order and loses nothing while new senders pass | * Recorded: `crowds_test.py`. How long a blocked sender waits is not judged |
| `ftok` gives one key for one file, through crashes | * Real: `crowds_test.py`, with tmpfs. Shared file systems are tested without faults, and only through FUSE |
| With every listed machine down, programs freeze; they go on after a restart, a wipe, a heal or `force-council` | * Recorded: `listed_test.py` |
| One list never has two working councils | Simulated only: three named races |
| With no relay for a pair, the node that is also cut from the leader is expelled | * Recorded: `cuts_test.py` |
| TCP blocked while UDP passes | * Recorded: `lossy_test.py` |
| Read-ahead, habits, deferred drops, the cache's cap and `fork` give no stale page | * Swept, with random faults and in bad weather: `sweeps_test.py` |
| A page that is pinned for I/O keeps the device's write | * Swept, with O_DIRECT. Other routes are tested without faults, in `tests/clients` |
| Threads that take turns at hot pages lose no write | * Swept. Visits and lodging are recorded in `pinned_test.py` |
| A lodged page whose host is lost gives SIGBUS, and never its home's older copy | * Real: `lodging_test.py`. It cannot choose the host: three of its first four runs lost such pages |
| A crash loses only pages written since the last release, and a bounded run ahead | * Swept; real in `exposure_test.py` and `habit_test.py`; recorded for single pages |
| A node that only reads loses nothing | * Swept |
| A page is saved within 200 ms; a pinned page's write is safe at once | Real: `exposure_test.py`. CI allows 3 s. The longer time past 64 MB has only a unit test |
| A lost page is named and handed back; a lost shard gives EIO until `accept-loss` | Real: `loss_test.py` |
| A dead node's last call never follows its undo | A unit test. The history checker rejects it for `msgsnd`, but no scenario aims at those few milliseconds |
| Static and traced programs, remote `kill` and futex wakes keep their meaning | Compared with the kernel, without faults. No recorded scenario runs a traced program |
| Clocks may drift a little | Simulated only |
| Calls resume in about a second | `bench/failover`, which was not run here |

This machine's kernel has no netem, so `faults-weather` carries the packets through a TUN device. Its delay is also
what lets funnels form on one machine.

## What it found

- **Two files with one `ftok` key.** The first run of the new test gave 79 keys for 80 files, and the second passed. A
  node had reused a device number, and the new file's time equalled, to the tick, that of another node's file. Four
  calls of `FileKeys::resolve` reproduce that. aa0a6ad fixes it.
- **Seed 636 had never been fixed.** It failed at 12e6fe2, and passed later only because other changes gave it another
  history. A real cluster showed the same: with no relay for a pair, the council expelled the node with one bad link and
  kept the one with three. Since ccce84d it blames the node that is also cut from the leader.
- **Seed 7022494 fails because of that rule, and is open.** Under lasting cuts the leader reaches node1 and node4 only.
  Nodes 0 and 2 are cut from it and from node1, and are expelled every 16 s, though they make a majority with node4.
  Without ccce84d the seed passes: node2 is expelled once, and then node1. Counting quarrels first does not help. A
  cure would have to remember earlier quarrels, or move the leadership.
- **Seed 7020522 fails, and is open.** A voter dies 25 ms before it is given a seat, and never returns. The council of
  three stops, as the manual's known limits say. With a simulated operator who forces a recovery, the seed passes.
- **1,247 violations on 144 machines were the clocks,** which were 86 ms apart. `--offsets` now subtracts measured offsets.
  The allowance was fixed first, at 14 ms: 3 for the measurement, and 11 for drift in the three minutes before it.
  There is no violation at 14, 10, 8 or 6 ms, one at 5, and 52 at 3. With offsets scaled by 0.92, as steady drift since
  boot would have it, there is none at 2 ms. The run on 150 machines has none at 14, 8, 5, 4 or 3 ms.
- **One real run failed: seed 213628, at 1% loss with hot pages.** Its history was clean, but `keyspan status` named one
  of three lost pages, and a moment later all three. Status leaves out shards that take over 300 ms, as happened in 5 of
  324 calls in such weather. That is the likely cause; the failed report was not kept. The JSON form counts those
  shards, and the test had ignored the count. It now waits for a report with none, and demands the same equality. The
  seed passed once after that. The text form now says when it is partial.
- **It missed a hang.** Saving an untouched page during `fork` could hang that page, until 07a678f. The usual tests found
  it on two busy cores. The sweeper's `fork` role came afterwards, and has not been shown to catch it.

## Can the new checks fail?

| Planted bug | Result |
|---|---|
| A deferred drop never punches its pages | Caught: stale values |
| A page leaves though it is pinned for I/O | Caught: lost writes |
| A get takes the answer of one already in flight | Missed twice, since a racer's own calls to a shard are in order. Racers now also look a key up while others change it. Caught then, by one lookup in one run |
| A dropped page is reported gone before its deferred punch ends | Missed, in one run. The window is short; a unit test (12301e9) aims at it |

## A second reading of changed tests

Every change to an existing test, checker or oracle from 3f67cd8 to 07a678f. No fault scenario's limit, timing, workload
or seed was eased.

| Change | Finding |
|---|---|
| Four `ftok` tests replaced | Sound. They asserted the old formula and a warning. The new ones demand equal or different keys in five cases, and an error where it cannot tell. None covered a reused device number |
| Warning tests removed for `FUTEX_WAKE` and robust mutexes | Stricter: the conformance suite now demands that the wake works, and a refusal is tested in four orders |
| `process_vm_writev` must now succeed | Sound. That test reads the value on one node only; `test_pins.py` races it against another |
| A static program that calls only `getpid` must now be traced | Sound for today's design, but it gives up a promise: a debugger cannot attach to such a program. The manual says so. A new test bounds its stops |
| The memory puppet's raw calls pass the tracer | Sound. They test the agent's last guard, which the tracer would now hide. New conformance cases cover the traced route |
| The simulator excuses pages ahead of one write, not two | Looser, as the manual's bound now is. It excuses more than the manual does: it does not ask for two earlier sweeps. `habit_test.py` and the sweeper hold the real bound. The history checker's rule did not change |
| Two habit tests | One is stricter: two waits, not three. The other now warms up with one sweep, not three, which follows the wider bound; a new test fixes the loss after two at 25 pages |
| `BurstsMoveThePage…` replaced by five tests | Sound: bursts now take turns, so what it asserted is gone. Values are still checked. Random pinning has rarer bursts in half its seeds, so that pages get lodged; it runs longer too |
| `Calls::probe` waits for zero | No rule of the checker reads it. But `bench/failover` no longer sees a release that waits for a page's save, so its count of stalled bystanders is not comparable with earlier ones |
| `--shares` | Sound. The shares cover every object, and the checker demands an audit from each. The default is 1 |
| The stop test and `LostVotersAreReplaced…` keep a listed machine | Sound for the new rule, which withdraws a promise. Both now also assert the wait. Random seeds no longer take the last listed machine; `listed_test.py` does |
| `OneNodeServesAndReboots` | The reboot may take 5 s, not 2, and must take 3: the new wait of one lease |
| The simulator lets a new cluster start beside frozen nodes | Only in two named races, which also demand that no program runs |
| `leased-but-unreachable` blocks parcels too | Sound: a recall now passes a firewall that blocks only TCP. Random seeds draw both kinds, and `lossy_test.py` has the old one |
| The twin test has fewer long `semop`s in a third of its seeds | Sound, and 22% fewer such calls. 10,000 fresh seeds pass for each kind |
| The run at scale waited 180 s, not 60 | Eased with no need: CI's runs take under 4 s a phase. It is 60 s again, but for a storm on cold paths |
| The funnel test expects four funnels, not six | Follows the setting |
| The links, transport, segment file and fuzz tests follow new interfaces | As strict or stricter |

This check's own changes to old tests: `verdict` compares lost pages as sorted lists, so that a second segment can have
some, and waits for a whole report, as above. Racers look on only when `--racers` is above 1. The funnel test skips on
fewer than 16 cores, or when no crowd forms.

## A shorter check of e2eb77e

Another reader who had written none of the code had twelve minutes for the last fix to the saver. Every run is counted in
[guarantees.md](../docs/guarantees.md#evidence). Bad weather for every case, hotter pages and larger clusters were not repeated.

- **The fix reads as sound.** A withdrawn request is refused or granted. After a refusal, `retry_faults` asks again for
  the reader, to read only. A grant that crossed the withdrawal is saved under the release's ticket.
- **Its unit test can fail.** Linked with the old `saver.cpp`, it loses one page at length 14.
- **The sweep test passed 51 times in each of its two `runs` cases,** 15 of them with the default seed, which had failed
  one run in five. That is evidence, not proof, that the real failure had this cause: the old code was not run beside it.
- **Seed 9000811 fails, and is open.** A page fault on node2 still waits after 60 s. The trace of calls is the same with the old
  `saver.cpp`, so the fix is not the cause. Under lasting cuts node3 hears only node2, the leader, and reaches only
  node0. That keeps its lease, but gives the links no relay. The manual promises an expulsion after about 15 s. Instead node3
  is suspected and cleared 107 times. By reading, each suspicion resets `unreachable_at` in `links/paths.cpp`, and would also
  erase a complaint in `Membership::settle_complaints`, so none ever ripens. No cure was tried.
