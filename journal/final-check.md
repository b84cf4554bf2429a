# The final check

The promises were listed afresh from the design and the manual, by a reader who had written none of the code, and each
was matched with a check. The results are in [guarantees.md](../docs/guarantees.md#evidence).

## Promises and their checks

*Recorded* means the history checker on a real local cluster under load. *Real* means a real cluster with a small
program of the test's own. Files are in `tests/faults` unless a folder is named. A star marks what this check added.

| Promise | Check |
|---|---|
| P0: no repeated call, invented EINTR or strange error | Recorded, in every scenario. The load uses the common calls only; the rest are compared with the kernel without faults |
| P1: one creator, and removal is final | Recorded, in every scenario |
| P2: all or none; undo once, and only after the programs stop | Recorded, in every scenario; 200 sleepers in `crashes_test.py` |
| P3: exactly once, in order, never to a dead sleeper | Recorded, in every scenario |
| P4: never stale; x86's order, pinned or not | Recorded, in every scenario; `pinned_test.py` |
| P5: a minority waits | Recorded, for one node. For two, only that their history fits one order and that shards are reported waiting |
| Crash, killed agent, stopped agent or warden, cut both ways or one, relay, outage, wall clocks, bad disks | Recorded: `crashes_test.py`, `cuts_test.py`, `stalls_test.py`, `disks_test.py` |
| Most of the council stops, or crashes and restarts, and the others only freeze | * Recorded: `stalls_test.py`, `crashes_test.py` |
| Three copies survive two crashes | Recorded: during repair, and * at the same moment |
| A drain loses nothing and kills nothing | * Recorded: `stops_test.py` |
| The unit's stop saves every page | * Recorded, with the unit's two commands but not systemd: `stops_test.py` |
| Pages are saved before a release | Recorded, in every crash |
| A page is saved within 200 ms | * Real: `exposure_test.py`. CI allows 3 s; `KEYSPAN_FAULT_SAVE_MS=200` sets the promise, there and in the recorded scenarios. The longer time past 64 MB has only a unit test |
| A sweep risks no more than it has passed, 8 MB at most | * Real: `exposure_test.py`. The rule for sweeps of 8 to 64 pages has only a unit test |
| A write to a pinned page is safe at once | * Real: `exposure_test.py`. The history checker would excuse such a loss, as it cannot see a page's mode |
| A lost page gives SIGBUS, is named, and is handed back | Recorded, and real in `loss_test.py` |
| A lost shard gives EIO until `accept-loss` | Real: `loss_test.py`, * with the command. Its pages' SIGBUS is only simulated |
| A dead node's last call never follows its undo | A unit test in `src/replication`. * The history checker rejects it for `msgsnd`, but no scenario aims at the few milliseconds in which it could happen, so its silence is weak evidence |
| A failure domain can crash; new nodes take their share | Real, without load: `tests/cli/test_membership.py` |
| `force-council`; TCP blocked while UDP passes; clock drift | Simulated only |
| Calls resume in about a second, and undo comes after the lease | `bench/failover`, which was not run again here |

## What it found

- **A breach of the bound on a sweep's loss.** Simulator seed 92956, alone among 100,000, gave SIGBUS on a page that no
  dead node had been near. A thread had touched pages 489 and 466 for unrelated reasons, and then wrote 442 to 455. The
  scan took that for rows 23.5 pages apart, and asked for write rights in the next two rows. Each widening of the row
  also counted as progress in the rows behind it, so 14 writes counted as 32. Replayed as a unit test, a crash lost 56
  pages where the bound is 28. No data was stale. Since 112395c, write rights stay in the present row until the writing
  has crossed one. The new real-cluster tests of that bound had all passed, because their sweeps have no stray faults.
- **The manual understated a sweep's loss.** A writer of every third page made 129 writes and lost 442 pages. It had
  write rights to the pages between them, which a sweep counts as passed. The manual now says so. The new test's first
  bound counted pages written, and was changed to pages passed before it had ever failed.
- **The first test of the unit's stop could not fail.** With SIGKILL in place of SIGTERM it still passed: the load
  releases so often that its pages are nearly always saved. With a writer that never releases, SIGKILL fails it.
- **The scenarios assumed three voters,** and 40 nodes have five, so the first large run timed out waiting for three.
  They now read the number, and the same seed passes.
- **One run of the stop test failed.** It was confined to two cores when 1,000 other nodes started on the machine, at a
  load average over 600. A node that had just rejoined was silent for 5 s and was expelled, so its load did not start.
  Checking the records that it left showed "damaged" messages and an "invented" write. Those that the report shows lie in
  the last 70 ms, when the files were being copied one by one while their writers ran. That run has no verdict.
- Over the first eight runs, the oldest write that a crash lost was 86 to 130 ms old, on a busy machine.

## A second reading of changed tests

| Change | Finding |
|---|---|
| Five habit tests replaced one | Stricter: they check values, and allow 3.1 waits a turn where it allowed 7. The old test still passes, with 308 waits of the 700 allowed. So does the form that one of the five had before its workload was edited |
| The lock watch looks at all the agent's threads | Needed, since the loop now waits behind the filler. No test stalls a background fill. A user who stalls one that the loop never awaits holds the only filler thread unnoticed, and the loop then does all fills itself. Any thread that waits for a kernel write lock also counts as evidence, if the loop has spent 0.4 s in one operation on the file. Both come from reading, not from a run |
| The `ftok` tests use FUSE, not tmpfs | Sound. The assertions are the same, and tmpfs now has another rule and its own tests. They skip without `/dev/fuse`, and none uses real NFS |
| `copies = 2` in the doctor's test | Sound. Without it the settings are refused before any peer is asked |
| `tally.php` opens its queue under its lock | Sound, if PHP looks and then creates exclusively, as its author found. The racers still cover creation races |
