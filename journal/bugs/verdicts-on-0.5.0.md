# Verdicts on 0.5.0's losses and wrong answers

A model that wrote none of the product classed 0.5.0's 59 known issues, and added others from the manual and this journal. These are all that it classed as a loss or a wrong answer, and the hangs that it thought could be fixed.
*Loud* means that the difference stays, but is refused or gets a message. *Row* means that a part is still among the [known issues](../../README.md#known-issues).

## Losses

| Bug | Verdict |
|---|---|
| [late-stops-lose-shards](late-stops-lose-shards.md) | Fixed. |
| Listed machines return empty behind a cut | Fixed by [an explicit founding](../decisions/founding-and-retiring.md). |
| [futex-wait-loses-page](futex-wait-loses-page.md) | Fixed for plain programs. Row. |
| [release-passes-slow-aio](release-passes-slow-aio.md) | Fixed: the release waits, in its own key space. |
| An exit's undo, or `wait`, announces unsaved pages | Fixed by [held exits](../decisions/held-exits.md). That opened a loud hang, `own-pin-holds-exit`. |
| [A late `clear-pages`](late-clear-pages.md) | Fixed, except for a page that a hardware error takes meanwhile. |
| Three unsafe settings | [Deleted](../decisions/removing-unsafe-settings.md). |
| [Slurm's scripts remove a running job's objects](slurm-scripts-misname-runs.md) | Fixed. |
| [A lost page takes saved writes with it](crash-loses-stacked-shots.md) | They can now be restored or dumped. The SIGBUS stays, since the latest bytes are gone. |
| Pages that were only bound to be written; [hardware errors](../decisions/hardware-errors.md) | They are lost pages like any other, with the same tools. Proofs that turn out wrong are the rows [`failed-read-risks-pages`](failed-read-risks-pages.md) and `steered-loop-risks-pages`. |
| `strict_saves = false` | Stays, as the default for each job's own choice of `--saves`. It is off unless set. |
| A receiver's machine dies with its message | No fix can work. Nobody can tell a death just before the return from one just after, and a second delivery would break the promise. |
| A second crash before repair; every machine stops | No fix can work with two copies in memory. `copies = 3` covers the first. |

## Wrong answers

| Bug | Verdict |
|---|---|
| [two-ends-order](two-ends-order.md), [torn-info](torn-info.md) | Fixed by held exits, but for the last pid that a `fork` sets. Row. |
| [killed-remove-is-torn](killed-remove-is-torn.md), [brief-stop-gives-no-eintr](brief-stop-gives-no-eintr.md); a killed sleeper takes nothing | Fixed by [held calls](../decisions/held-calls.md). |
| [An alarmed `semop` takes units that arrive late](alarm-jump-loses-message.md) | Fixed for a call that is delayed, since it expires one round trip after its alarm. The time until then is [`call-outruns-signal`](call-outruns-signal.md), which is longer than in 0.5.0 for other signals. Row. |
| local-files-give-other-keys | [Fixed](../decisions/one-key-for-one-path.md). It opened `renamed-file-shares-key`, which is loud. |
| Hand-made key formulas; keys after a shard's loss | Loud if the key shows the file's inode number, and otherwise silent. The warning after a loss has no test for the new records. |
| [script-misses-listing](script-misses-listing.md), [freeze-cuts-segment-transfer](freeze-cuts-segment-transfer.md), [profile-calls-reader-a-writer](profile-calls-reader-a-writer.md) | Fixed. |
| [A static timed wait misses its signal](static-wait-misses-signal.md) | Two holes are closed. The reported failures could not be reproduced, so we do not know that these were their cause. |
| [one-parent-for-all-jobs](one-parent-for-all-jobs.md) | Fixed, but for launchers other than Slurm and PMIx. Row. |
| [pids-come-back-soon](pids-come-back-soon.md) | Fixed up to 16 nodes, and five times rarer up to 160. An upgraded cluster keeps its old ranges. Row. |
| [pinned-read-only-stale](pinned-read-only-attachment.md) | Fixed for an unprivileged user who may write the segment. Row. |
| [inexact-statistics](inexact-statistics.md) | `shm_nattch` and `shm_lpid` are mostly fixed. An exact `shm_rss` would make filling a segment 20 times slower. Row. |
| [`glob`, pidfds and `tgkill` miss remote pids](lookups-miss-other-nodes.md) | `glob` and a probe by `tgkill` are fixed, and the rest is loud in dynamic programs. |
| listings-miss-other-nodes | Loud for `pgrep`, `ps` and their like. Row. |
| [nested-salloc-splits](salloc-splits-job.md) | Loud. |
| [`cron`, plain ssh and static login shells](outside-process-splits.md) | Loud, in the agent's log. |
| [file-lock-splits](file-lock-splits.md) | Loud for one path that two machines map. Row. |
| [semaphore-file-spans-spaces](claimed-semaphore-seen-wrongly.md) | Loud. |
| [An outside `rm` leaves the semaphore](rm-leaves-named-semaphore.md) | Loud. |
| [robust-mutex-stays-held](differences-that-stay.md) | Loud. |
| [A semaphore is guessed to be local](../decisions/named-semaphores.md) | Left. Any further message would hit programs that are right. |
| [hidden-wake](differences-that-stay.md) | Left. Such a wake faulted in none of 40 tries just after a store, so the pager cannot see it. Row. |
| [Group numbers coincide; two jobs use the same keys](differences-that-stay.md) | Left, by argument. The second is Linux's behaviour. |
| [all-holders-killed](zeros-after-kill.md) | Fixed. Closing the agent's descriptors now kills the programs first. |
| [moved-while-frozen](moved-while-frozen.md) | Left. The only exact hook is a BPF program that our kernel refused to load. Row. |
| Voters return with old folders behind a cut | No fix can work: they cannot tell it from a reboot. If the listed machines were retired meanwhile, the real cluster now [runs on beside theirs](../decisions/founding-and-retiring.md), where 0.5.0 froze and then lost it. |
| A virtual machine is suspended with its clock | No fix can work, since only a clock can end a lease behind a cut. |

## Hangs

| Bug | Verdict |
|---|---|
| [replaced-council-host-unknown](replaced-council-host-unknown.md), [last-listed-stop-freezes](last-listed-stop-freezes.md), [rack-return-sigbus](rack-return-sigbus.md) | Fixed. |
| dead-caller-holds-undo; `IPC_STAT` waits out forks | Fixed by the holds, which opened `bare-exit-holds-others`. |
| [worker-steals-mains-signal](worker-steals-mains-signal.md), [handler-runs-inside-call](handler-runs-inside-call.md) | Fixed, but for `shmat`, `shmdt` and a thread's first call. Row. |
| [unseen-transfer-stops-releases](direct-writes-stop-releases.md) | Fixed. |
| [crossed-transfers-hang](crossed-transfers-hang.md) | Loud. Row. |
| [A third node starves for a lock](third-node-starves.md), [`IPC_RMID` goes round](removal-goes-round.md) | Fixed. |

## Do the tests fail without the fixes?

Some had never been seen to, so we ran 120 new test functions against 0.5.0's programs and scripts. 84 failed, among them those for the Slurm scripts, `ftok`, pinned pages and `restore-pages`. Four had not ended after 120 s.

The other 32 passed. By their names and commits, they guard what 0.5.0 did right, or what a fix broke on its way. The exceptions are the tests of the warden and of thaws, whose stand-in agent had the new warden linked in, so this run says nothing about them.
