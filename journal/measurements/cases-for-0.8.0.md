# The reproducers of earlier bug reports, run on 0.8.0

A model tester ran all 305 reproducers of earlier bug reports on 43bc677b, which lacks the release's last fixes. **263 passed and 42 failed. None showed a new loss or wrong answer, or a regression from 0.7.0.** One showed [a bug that no document listed](../bugs/sparse-reader-crawls.md), which 0.7.0 has too.

Seven ran at a time on five cores. Those with a guest or thousands of processes came last, one at a time on three cores. Other tests kept the machine's load between 40 and 1,300.
A failure's second run had two cores to itself, unless it is marked *shared*. The kernel's locks were still shared, so no time here is a benchmark. Only `read-costs-memory`, `spread-closed-pipe-takes-write` and `stalled-stderr-holds-workers` were also run on 0.7.0.

| Verdict | Count |
|---|---|
| a regression from 0.7.0 | 0 |
| a bug that no document listed | 1 |
| a listed open bug | 3 |
| a documented difference or refusal | 7 |
| an outdated reproducer | 9 |
| a missed limit on speed | 5 |
| it could not run here | 1 |
| it passed later, alone or with a looser limit on time | 16 |

## Bugs and documented differences

Each failed in the same way in both runs.

| Reproducer | What happened | Verdict |
|---|---|---|
| `read-costs-memory` | A read-only scan was not done in 60 s, on 0.7.0 either. With a fifth of the pages it passes on both. | Unlisted. It is now [`sparse-reader-crawls`](../bugs/sparse-reader-crawls.md). |
| `mains-signal-fails-sleeper` | EINTR in 32 of 40 ticks, and then 29 (shared) | Listed as `attach-steals-mains-signal`. |
| `restart-needs-substitutes-logs` | The start waits, and says why (shared). | Listed under that name. |
| `old-logs-abort-substitutes` | The cluster waits after its voters return with copies (shared). | Listed as [`copied-log-freezes-running-cluster`](../bugs/copied-log-freezes-running-cluster.md). |
| `crash-loses-stacked-shots` | SIGBUS after a crash in mid-update (shared) | Documented: [lost pages](../../docs/guarantees.md#lost-pages). |
| `robust-mutex-shows-end` | A robust mutex shows an end during a cut (shared). | Documented: [the signs of an end](../../docs/reference.md#the-end-of-a-process). |
| `slots-not-dense` | A walk over few indexes finds nothing (shared). | Documented: [ids and limits](../../docs/reference.md#ids-and-limits). |
| `reload-is-slow` | A second `read` of 256 MB took 29 s against 1.7, and then 19 s against 0.9. | Documented since 0.7.0: [a round trip for each page](../../docs/suitability.md#which-writes-are-fast). |
| `unkillable` | A killed process stays during a cut (shared). | Documented: [its end is held](../../docs/guarantees.md#the-end-of-a-process). |
| `shmat-ignores-sigterm` | The same, for SIGTERM in `shmat` (shared). All had gone 10 s after the heal. | Documented in the same place. |
| `packed-copy-takes-quota` | Its three finished trials passed, but a set-up's quota was refused just after `keyspan up`. | Documented: [a quota needs room](../../docs/jobs.md#give-a-job-its-own-limits-and-memory). In 2 of 13 further starts of 8 nodes the first request was refused, and one 3 s later was granted. We infer that shards were still moving. |

## Outdated reproducers

| Reproducer | Why it fails | Further runs |
|---|---|---|
| `lazy-run-not-in-a-row` | Its control expects a release to save a lazy segment, which [none does now](../../docs/guarantees.md#trading-safety-for-speed). | The same (shared). |
| `file-lock-splits` | Its last lock is now refused, so one program ends with 125 and the other waits for it. | The same (shared). It passes if the waiter is ended. |
| `late-zero` | It awaits a held end before it heals its cut. | It was not run again unchanged. With a timer for the heal, all six trials were right. |
| `suspect-undo-unseen` | Its worker is [expelled before it can ask](../bugs/suspect-undo-unseen.md). | One trial was right, and the next worker was expelled. |
| `stalled-stderr-holds-workers` | It awaits advice for a job whose file server has stalled. That job now [waits for the server](../../docs/guarantees.md#what-waits-longer), so it earns none. | The same. It passes on 0.7.0, and with no stall. A write-only standard error did not spare the job; we did not trace that wait. |
| `snapshot-undo-passes-hold`, `spread-eof-beats-signal`, `spread-killed-worker-starts` | They add routes that `faults-weather` now adds itself. | The same (shared). Without those lines all three pass. |
| `direct-reads-defeat-snapshot` | Its control allows a `read` into a segment 3 s, and that now waits for each page: 5.2 s, and then 4.4. | Without that limit, all three snapshots beside direct reads succeeded, and paused the job for at most 1.6 s. The longest read took 13.7 s, against the control's 8.0. |

`restore-breaks-write-order` passed, with an exact restore.

## Missed limits on speed

| Reproducer | First run | Second run |
|---|---|---|
| `attach-storm` | 49 times the kernel's time, where 30 is allowed | 40 times |
| `scattered-stores-under-lock` | 192 times, where 50 is allowed | 60 times |
| `handed-tile-takes-many-trips` | 31.5 misses for a tile | 31.4 |
| `tally-takes-many-visits` | 2.9 visits for a post | 3.0 |
| `unproven-writes-wait` | 2,057 misses for 2,048 pages | 2,060 |

## One that could not run

| Reproducer | Why |
|---|---|
| `visit-ignores-protection-key` | The processor offers no protection keys, so its control failed twice. |

## Those that passed later

| Reproducer | First run | Further runs |
|---|---|---|
| `accept-loss-leaks-pages`, `lost-shard-hangs-ipcs` | The set-up did not get the placement or the loss that it needs. | They passed. |
| `exec-deadlock`, `spin-livelock` | A control failed. | They passed. |
| `handler-spares-unwritten-pages`, `listing-stalls-agent`, `time-out-spent-on-the-way` | They ran out of time, with no loss or false answer until then. | They passed. |
| `signal-cuts-proof` | Two trials were right. The third's worker ended with no output, and its log was not kept. | It passed. |
| `hot-pages-stall-at-scale` | Its 150 nodes' workers had not all started in 200 s. | It passed on five cores. |
| `killed-dump-is-not-held` | Its emulated guest printed no result in 85 s. | On three cores it printed none in 200 s. With a longer limit it passed on five, in 97 s. |
| `exit-many-attachments` | The job was not done in 90 s. | The same on two cores, where the agent's peak was 959 MB. It passed on five. |
| `long-queue-cascade` | 4 million messages were not sent in 300 s. | We cut the second run short. It passed with 1 million, so its full size is untested. |
| `spread-short-read` | Not done in 25 s. | The same. With more time it passed in 44 s. |
| `spread-closed-pipe-takes-write` | 1,200 rounds were not done in 60 s. | The same, and 400 were not done in 100 s at a load of 700. 150 passed twice. Side by side they took 24 s, on 0.7.0 too. |
| `spread-timeout-leaves-child` | One step of 100 outlived its signals, both spread and not. | One spread step did. On a slow machine the signal meets Bash's fork, and 3 of 600 steps that were aimed at that outlived it on the bare kernel. With the signal at 0.6 s in place of 0.15, none of 100 did. |
| `sleeper-starves` | Its control failed. | At a load of 1,100, **a worker had not ended after 38 s,** and no log was kept. A shared run had a wait of 2.2 s, where 2 is allowed. It then passed on five cores. |

The stuck worker of `sleeper-starves` is unexplained. An expelled holder would leave its `sem_t` taken, as the guarantees allow, and the trial before it had waits of 4 s. 141 further rounds had no hang, though an agent was paused for up to 2 s in 67 of them.
