# A verdict on each known bug of 0.4.0

After 0.4.0, a model listed every loss, wrong answer, hang and security gap that the journal, the manual and the history admitted. This is what became of each, under the default settings.
The labels are that list's. Bugs that testers found since are in [the index](../README.md#bugs).

| Verdict | Meaning |
|---|---|
| Fixed | A test fails without the fix. |
| Tried and failed | A fix was built, and left the part that is named. |
| Not yet tried | Nothing was built for the part that is named. Designs may have been weighed on paper. |
| No fix is possible | The row gives the argument. |
| Outside | Nothing is promised for it, and the row says why. |

A row with several parts has the verdict of its worst. A name in `code` was a known issue of 0.5.0, with a test that was expected to fail. Many have [since been fixed](verdicts-on-0.5.0.md), and the manual has [the current list](../../README.md#known-issues).

## Lost data

| | What happened | Verdict | |
|---|---|---|---|
| KA1 | A page was lost after its writer had exited | Fixed | [run-returns-unsaved](run-returns-unsaved.md) gives the same loss at will. That it was this one's cause is inferred. |
| KA2 | A released private run was lost | Fixed | [released-pages](released-pages.md) |
| KA3 | A guess took another node's data, and a crash lost it | Fixed | [released-pages](released-pages.md). A right is still taken for a page that the thread's code is bound to write, which a crash a moment later would lose too. |
| KA4 | Released records were asked for again, and so at risk | Fixed | [released-pages](released-pages.md) |
| KA5 | A lost page takes earlier, saved writes with it | No fix is possible | The dead node may have written the page and shown the result outside Keyspan, so the saved copy may be stale. Only saving every store before it takes effect would tell, and then nothing would be mapped writable. |
| KA6 | A node that only waited in a futex lost the page | Tried and failed | [Fixed](futex-wait-loses-page.md) for calls that the shim sees, and for traced ones. The rest is `futex-wait-loses-page`. |
| KA7 | A release did not cover the node's other processes | Fixed | [released-pages](released-pages.md) |
| KA8 | An unlock, or an exit's undo, took effect before the pages were safe | Fixed | [unlock-not-saved](unlock-not-saved.md). An undo is no release: a holder that dies has announced nothing. |
| KA9 | A release passed a page that I/O held | Tried and failed | Fixed for [pipes](release-beside-pipe.md) and [libc's writes](release-passes-slow-aio.md). The rest is `release-passes-slow-aio`. |
| KA10 | Pages that the dead node never wrote were lost | Fixed | [released-pages](released-pages.md). A page that never held data can still give SIGBUS, which loses nothing that was written. |
| KA11 | A second crash before the repair loses shards | Outside | Two copies promise one crash at a time, and `copies = 3` promises two. |
| KA12 | All objects end when every machine stops, or every listed one returns empty behind a cut | Outside | Objects live in memory, as on Linux. Empty machines that hear nobody cannot tell a cut from a first start. |
| KA13 | A message goes to a receiver whose machine then dies | No fix is possible | Nobody can tell whether the machine died just before or just after `msgrcv` returned, so giving the message out again could deliver it twice. The case with no fault is KB1. |
| KA14 | Three settings lose announced data | Outside | Each is off by default, and exists to make that trade. |
| KA15 | In a huge page, a device's pin could go unseen | Fixed | [huge-page-hides-transfer](huge-page-hides-transfer.md). The race itself was never reproduced; the test shows that a huge page's holder is seen. |
| KA16 | Announced pages were lost in three real programs | Fixed | [released-pages](released-pages.md) |
| KA17 | Fault tests of an unreleased version lost released pages | Fixed | [released-pages](released-pages.md), with [slow-exit](slow-exit.md) and [slow-fill](slow-fill.md) as the likely causes beside forks. |

## Wrong answers

| | What happened | Verdict | |
|---|---|---|---|
| KB1 | A dead process's call took effect after its death was seen | Fixed | For [`msgrcv`](own-exit-late-call.md), [`semop` and `msgsnd`](late-semop.md), [controls and creations](late-control.md), [`shmat`](late-shmat.md) and [writes to a hot page](late-hot-write.md). |
| KB2 | Two ends were applied in the wrong order | No fix is possible | Fixed for [a crash and a later exit](crash-undo-order.md), and [an overtaken call](six-hearings.md). The rest is `two-ends-order`: [both orders can give the same packets](two-ends-order.md). |
| KB3 | A lock in or on a local file is one for each machine | Tried and failed | Most such locks now [fail loudly](file-lock-splits.md). The rest is `file-lock-splits`. |
| KB4 | A process from `cron` or plain ssh has its machine's own objects | Outside | Keyspan serves what `keyspan run` or its login hook starts. |
| KB5 | A virtual machine that was suspended with its clock reads stale pages | No fix is possible | A mapped page is read with no message, so only the node's clock can end its lease. Its unlock is [fixed](cut-off-unlock.md). |
| KB6 | A read-only attachment that a driver had pinned stayed stale | Tried and failed | The process is now [killed](pinned-read-only-attachment.md). If its own node was writing the page already, the time until then is `pinned-read-only-stale`. |
| KB7 | Programs read zeros when the agent and its helpers were killed together | Tried and failed | [Fixed](zeros-after-kill.md) for three of them. All four is `all-holders-killed`. |
| KB8 | The council resumed from an old map | Outside | It takes most voters returning with old folders, behind a cut that hides every newer map. Nothing that they can reach is newer. Without the cut it is [fixed](force-council-wipes-cluster.md). |
| KB9 | `pgrep`, `ps -e`, pidfds and the like miss other nodes' processes | Not yet tried | `listings-miss-other-nodes`. [Designs were weighed](differences-that-stay.md) for this row and the next. |
| KB10 | Keys from local files differ, and `getppid` is the same in every job | Not yet tried | `local-files-give-other-keys` and `one-parent-for-all-jobs`. The rules for real NFS and btrfs have still not been run. |
| KB11 | A thread at a hot page misses a write to its private memory | Fixed | [hot-page-misses-outside-write](hot-page-misses-outside-write.md) |
| KB12 | A hidden `FUTEX_WAKE` misses other nodes | Tried and failed | `hidden-wake` and `robust-mutex-stays-held`: [both fixes did more harm](differences-that-stay.md#hidden-wake). The row's early wake-ups are allowed by futex(2), and POSIX leaves a copied mutex undefined. |
| KB13 | Two `sem_unlink` calls both succeeded | Fixed | [double-sem-unlink](double-sem-unlink.md). A name that stays local is [refused](../../docs/compatibility.md#named-posix-semaphores) beside another node's segment. |
| KB14 | An old id came back, and ids did not spell their slots | Fixed | [id-comes-back](id-comes-back.md) and [same-key-enospc](same-key-enospc.md). After a shard's loss, which is KA11, an old id is only unlikely. |
| KB15 | A freeze starts a time-out again | Tried and failed | Fixed for [`epoll_wait` and `sigtimedwait`](freeze-restarts-time-out.md), and for [short transfers](freeze-cuts-write.md). The rest is `freeze-restarts-time-out`. |
| KB16 | State S during a call, EINTR from a first inline call, and inexact statistics | Tried and failed | Fixes for [the state](../decisions/state-s.md) and [later calls](inline-calls-keep-eintr.md) left `state-s-in-a-call` and `first-inline-call-eintr`. [A fix for the second](first-inline-call-eintr.md) did more harm. A killed sleeper that takes nothing was, for all that anyone can see, killed earlier. Nothing was tried for `inexact-statistics`, or for a group number's collision, which comes once in 500 million and has no test. |

## Crashes and hangs

No speed work was done for 0.5.0. Times have benchmarks and no tests, so the rows about time alone have no expected failure.

| | What happened | Verdict | |
|---|---|---|---|
| KC1 | Crossed direct transfers wait for ever | Tried and failed | Fixed for [libc's calls](../decisions/pages-pinned-for-io.md), [`vmsplice`](release-beside-pipe.md) and [static programs](crossed-transfers-hang.md). The rest is `crossed-transfers-hang` and `user-keeps-a-page`. |
| KC2 | A user blocks an agent until its node is expelled | Tried and failed | Fixed for [a segment's lock](user-keeps-a-page.md), and [files that are slow to close](user-stalls-agent.md). Brief stalls and floods are `user-stalls-agent`. |
| KC3 | Ranks that write the same pages barely finish | Not yet tried | It is time alone, and strict saves make it worse. |
| KC4 | A repair stops when the survivors lack memory | Outside | Room is kept for the loss of one node or domain. Past that it waits, says so, and loses nothing. |
| KC5 | Several hogs and a repair get a small user refused | Outside | The memory really is used up, and the largest users were stopped first. A cause that needed only one hog is [fixed](uneven-after-refusals.md). |
| KC6 | Under strict overcommit, another process can end an agent | Outside | It counts as a crash, which objects survive. Shortages of [descriptors and tasks](no-descriptors-kills.md) are fixed. Blocked calls are still not charged to the budget. |
| KC7 | A cluster in bad weather was not whole for 90 s | Not yet tried | It [has not recurred](weak-tests.md) with the test's full load restored, so there was nothing to fix. |
| KC8 | A node that only UDP reaches is expelled, again and again | Outside | The requirements include TCP, and expulsion is the promised result. It [now comes once](walled-node-gets-shards.md) for such a node, but still repeats for two that no third can join. |
| KC9 | Programs freeze while most of the council is down | No fix is possible | The rest cannot tell that from a cut, behind which the majority goes on. |
| KC10 | A dead holder's plain lock stays held | Outside | It does on Linux too. A spinner that is given its lock just after its crash might as well have crashed 20 ms later. |
| KC11 | No run has finished on 1,000 machines | Fixed | [Both storms finished](../measurements/1000-machines.md). |
| KC12 | A large shard takes no calls while it is copied | Not yet tried | It is time alone. |
| KC13 | The agent's loop stalls behind large processes | Not yet tried | What is left is time alone. Stalls at [`exec`](exec-deadlock.md), [exits](exit-many-attachments.md) and [removals](remove-large-segments.md) expelled nodes, and are fixed. |
| KC14 | Seqlock readers stall for 0.3 s on busy cores | Not yet tried | It is time alone. |
| KC15 | A node runs out of pids | Tried and failed | [Fixed](kill-hits-other-node.md) from Linux 6.14, where a fork is refused. The rest is `kill-hits-other-node`. |
| KC16 | A narrow path stalls calls once, and three stalls or failures were never traced | Not yet tried | It is time alone. A path that stalled for ever is [fixed](narrow-path-flaps.md). |
| KC17 | 32-bit calls, nested namespaces and some locks end a program | Outside | Each is [refused](../../docs/compatibility.md#what-is-refused) with a message, in place of a wrong answer. |

## Security

| | What happened | Verdict | |
|---|---|---|---|
| KD1 | Any user gets a privileged userfaultfd | Tried and failed | An unprivileged one [fails system calls](user-gets-userfaultfd.md), so `user-gets-userfaultfd` stays. |
| KD2 | Any user can get a node expelled, or keep a page | Tried and failed | As KC1 and KC2: `user-keeps-a-page` and `user-stalls-agent`. |
| KD3 | Any user can use up memory, ids, pids or `ftok`'s records | Not yet tried | `user-takes-all`. No share of these is promised to a user. [An agent's descriptors](user-takes-all.md) are fixed, and so are charges to the wrong user, for [reads](read-costs-memory.md) and [undo](refused-undo-charged.md). |
| KD4 | A hostile user sees past `hidepid`, forges `shm_lpid`, or delays its own undo | Tried and failed | `hidepid` is [fixed](user-sees-past-hidepid.md) for the user's own node, and the rest is `user-sees-past-hidepid`. The forged pid is [fixed](user-misleads-agent.md). Nothing was tried for the late undo, which is `user-misleads-agent`. Its test shows the muted exit bell, but not the late undo that can follow. |
| KD5 | A process that drops privileges can keep its old slot | Fixed | [dropped-rights-stay](dropped-rights-stay.md) |
| KD6 | The first user to enter a space owns it | Outside | That is the documented rule, and only root makes Slurm's names. |
| KD7 | A leaked key opens recorded votes, and metrics need no key | Outside | Only programs' data is promised to stay secret, and metrics listen on loopback. |

## Left by the fixes

| What is left | Known issue |
|---|---|
| [Offsets of another node's `/proc` file part](remote-proc-offset-splits.md) | `proc-descriptor-stale` |
| [Last detaches tear a total of pages](torn-info.md) | `torn-info` |
| [A stop that no thread saw ends no sleep](eintr-without-handler.md) | `brief-stop-gives-no-eintr` |
| [A claimed semaphore's file knows no key space](claimed-semaphore-seen-wrongly.md) | `semaphore-file-spans-spaces` |
| [A batch that has begun cannot go on](freeze-cuts-batches.md) | `freeze-cuts-batches` |
| [A raw system call's handler has no guard](handler-runs-inside-call.md) | `handler-runs-inside-call` |
| [A sandboxed transfer misses a reset](resumed-transfer-eats-error.md) | `resumed-transfer-eats-error` |
| [A library reads `/proc` as wide characters](wide-read-of-proc-crashes.md) | `wide-read-of-proc-crashes` |
| [A rack's lone machine fills up](rack-return-sigbus.md) | `rack-return-sigbus` |
| [A probe of a pointer could trip a filter](unlink-bad-pointer-crashes.md) | `sandboxed-bad-pointer-crashes` |
| [Four common names stay the shim's](shim-takes-library-names.md) | `shim-takes-library-names` |
| [A worker takes the first thread's signal](worker-steals-mains-signal.md) | `worker-steals-mains-signal` |
| [A range of pids is small](pids-come-back-soon.md) | `pids-come-back-soon` |
| [An `salloc` looks like another job's task](salloc-splits-job.md) | `nested-salloc-splits` |
| [No shard moves without a council](batch-stop-loses-shards.md) | `late-stops-lose-shards` |
| [A removal stops with its process](killed-remove-is-torn.md) | `killed-remove-is-torn` |
| [A pipe shows an end at once](dead-senders-signal-still-late.md) | `dead-senders-signal-still-late` |
| [A time-out must see its lock](time-out-needs-its-page.md) | `time-out-needs-its-page` |
| [A sandbox forbids the shim's calls](thread-exec-trips-sandbox.md) | `sandbox-forbids-shims-calls` |
| [A reset cannot be put back](sendfile-sigpipe-at-thaw.md) | `tcp-write-loses-count` |
| [The shim's constructor runs late](early-wrapper-passes-shim.md) | `early-wrapper-passes-shim` |
| [`keyspan` keeps the system's libstdc++](newer-preload-stops-run.md) | `newer-preload-stops-run` |
| [An undo waits for its process's signal](killed-signaller-holds-its-node.md) | `dead-caller-holds-undo` |

These have no test. All but the first four are time alone.

- What `sudo` or a static program starts can [lack the shim](sg-loses-the-shim.md), and is then traced.
- A late `clear-pages` could also clear a page that a second crash has lost meanwhile. That is by reading.
- On one node, a timed `FUTEX_WAIT` whose word changed with no wake returns 0, which futex(2) allows, where Linux times out.
- A busy lock [can stay on one node](threads-keep-a-mutex.md) that has no watchpoints, or is over 8 ms from the others. That is by reasoning.
- The crash of a node with [millions of undo lists](exits-with-many-sets-expel.md) that hold adjustments stalls the others for seconds.
- An ordinary user's [`SHM_LOCK`](shm-lock-walks-all-slots.md) takes up to a second.
- The watch for busy locks [slows healthy ones](free-mutex-caught-held.md) that are free at a value other than 0.
- GETNCNT beside thousands of the widest sleepers [stalls an agent](call-backlog-expels.md) for 0.3 s.
