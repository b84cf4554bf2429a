# Journal

One file for each design decision: the problem, what was tried, the numbers, and the wrong guesses. Figures here
are those of the day; the current ones are in [docs/performance.md](../docs/performance.md).

The first complete version is tagged `baseline`: commit 9f4b502f68d7e8c9f08e8486dcdb248189035f3e.

| Topic | Entries |
|---|---|
| Replication | [sessions](sessions.md), [repair order](repair-order.md), [placement](placement.md), [moving large shards](moving-large-shards.md), [memory budget](memory-budget.md), [moving heads](moving-heads.md) |
| The council | [failure detection](failure-detection.md), [council recovery](council-recovery.md), [lease relays (stewards)](stewards.md), [link disputes (quarrels)](quarrels.md), [swapping voters](swapping-voters.md), [known limits under faults](known-limits-under-faults.md) |
| The network | [transport](transport.md), [parcels](parcels.md), [aggregators (funnels)](funnels.md), [strain](strain.md), [a thousand peers](a-thousand-peers.md), [missing paths](missing-paths.md), [doctor and narrow paths](doctor-and-narrow-paths.md) |
| Calls | [handing over to sleepers](handing-over-to-sleepers.md), [ids and limits](ids-and-limits.md), [creation allowances](creation-allowances.md), [key spaces](key-spaces.md), [sleeping in a call](sleeping-in-a-call.md), [crowds](crowds.md), [segment statistics](segment-statistics.md), [named semaphores](named-semaphores.md), [claims to the whole chain](claims-to-the-whole-chain.md), [unlock permits](unlock-permits.md), [barriers and long lines](barriers-and-long-lines.md) |
| Processes | [seeing a process end](seeing-a-process-end.md), [ordering ends](ordering-ends.md), [overdue ends](overdue-ends.md), [state S](state-s.md), [thread ids](thread-ids.md), [other nodes in /proc](other-nodes-in-proc.md), [ending a job](ending-a-job.md) |
| Catching calls | [tracing static programs](tracing-static-programs.md), [inline calls](inline-calls.md), [hidden calls](hidden-calls.md), [old libcs](old-libcs.md), [ftok](ftok.md), [device numbers](device-numbers.md), [why each difference from Linux remains](why-each-difference.md) |
| Pages | [page directory](page-directory.md), [reading and writing ahead](reading-and-writing-ahead.md), [saving quiet pages](saving-quiet-pages.md), [saving before release](saving-before-release.md), [tiles under a lock](tiles-under-a-lock.md), [bounding write ahead](bounding-write-ahead.md), [guesses and other nodes' data](guesses-and-other-nodes-data.md), [waiting for lost pages](waiting-for-lost-pages.md), [private runs](private-runs.md), [working sets](working-sets.md), [proving a loop's writes](proving-a-loops-writes.md), [random reads](random-reads.md) |
| The pager | [pages pinned for I/O](pages-pinned-for-io.md), [following address spaces](following-address-spaces.md), [protecting during fork](protecting-during-fork.md), [programs that keep their lock](programs-that-keep-their-lock.md), [futexes across nodes](futexes-across-nodes.md), [freeing large segments](freeing-large-segments.md), [hardware errors](hardware-errors.md) |
| Hot pages | [the rules of 0.3.0](hot-page-rules.md), [pinning](pinning-hot-pages.md), [lodging](lodging-pinned-pages.md), [turns for bursts](turns-for-bursts.md), [under a lock](hot-pages-under-a-lock.md), [progress for spinners and readers](progress-on-hot-pages.md) |
| A node | [freeze and fence](freeze-and-fence.md), [pid ranges](pid-ranges.md), [entering a node](entering-a-node.md), [guarding the agent](guarding-the-agent.md), [ssh logins](ssh-logins.md), [packaging](packaging.md), [profiling a job](profiling-a-job.md) |
| Speed | [benchmark method](benchmark-method.md), [polling and previews](polling-and-previews.md), [cost of a call](cost-of-a-call.md), [packets](packets.md), [waking cold cores](waking-cold-cores.md), [open storm](open-storm.md), [page bandwidth](page-bandwidth.md), [time to an image](time-to-an-image.md), [failover times](failover-times.md), [scale](scale.md), [150 machines at 0.4.0](150-machines-at-0.4.0.md), [the figures of 0.3.0](figures-of-0.3.0.md), [of 0.4.0](figures-of-0.4.0.md), [moving a page](moving-a-page.md), [misses and bulk](misses-and-bulk.md), [roofline of a call](roofline-of-a-call.md), [calls in round trips](calls-in-round-trips.md) |
| Evidence | [imaging job](imaging-job.md), [judging against the kernel](judging-against-the-kernel.md), [simulator](simulator.md), [history checker](history-checker.md), [hunting unlisted differences](hunting-unlisted-differences.md), [final check](final-check.md), [verdicts on 0.4.0's known bugs](verdicts.md), [weak tests](weak-tests.md) |

## Bugs

One file for each bug found since 0.4.0: who found it, its cause, the fix, its test and its cost. All testers are models.

| Bug | What went wrong |
|---|---|
| [accept-loss-does-nothing](accept-loss-does-nothing.md) | `accept-loss` reported success when nothing was lost yet |
| [accept-loss-hides-lost-pages](accept-loss-hides-lost-pages.md) | After `accept-loss`, pages gave SIGBUS and nothing was listed as lost |
| [accept-loss-leaks-pages](accept-loss-leaks-pages.md) | The pages of a segment whose record was lost were never freed |
| [accept-loss-misses-later-loss](accept-loss-misses-later-loss.md) | `accept-loss` waited 90 s and failed after several `forget`s |
| [accept-loss-returns-early](accept-loss-returns-early.md) | `accept-loss` returned before the shards had started again |
| [agent-exits](agent-exits.md) | Shortages and signals could end the agent |
| [alarm-jump-loses-message](alarm-jump-loses-message.md) | A call that an alarm had timed out took a later message or lock |
| [alternating-tried-locks-silent](alternating-tried-locks-silent.md) | Two tried file locks that were used in turn earned no message |
| [batch-stop-loses-shards](batch-stop-loses-shards.md) | Stopping seven of ten machines lost shards, with no fault |
| [blocked-expels-node](blocked-expels-node.md) | One `keyspan blocked` got a node expelled |
| [blocked-hides-own](blocked-hides-own.md) | `keyspan blocked` hid a user's own sleeping process |
| [blocked-misreads-msgrcv](blocked-misreads-msgrcv.md) | `keyspan blocked` showed a MSG_EXCEPT receiver as waiting for the type that it refuses |
| [call-backlog-expels](call-backlog-expels.md) | A backlog of costly calls got a healthy node expelled |
| [capacity-after-restarts](capacity-after-restarts.md) | After a rolling restart, a segment that had fitted gave SIGBUS |
| [claimed-name-dead-for-ever](claimed-name-dead-for-ever.md) | A semaphore's name was refused for ever after its node restarted |
| [claimed-semaphore-seen-wrongly](claimed-semaphore-seen-wrongly.md) | A program without the shim was told that another node's semaphore did not exist |
| [clang-tsan-call-hangs](clang-tsan-call-hangs.md) | A threaded program with Clang's ThreadSanitizer hung in a call |
| [clang-tsan-dies](clang-tsan-dies.md) | A program with its own ThreadSanitizer died before main |
| [clear-pages-still-sigbus](clear-pages-still-sigbus.md) | Cleared pages went on giving SIGBUS for minutes |
| [cost-of-0.5.0](cost-of-0.5.0.md) | What the fixes of 0.5.0 cost |
| [council-name-tried-once](council-name-tried-once.md) | An agent never looked up a `council` name again |
| [counters-starve-each-other](counters-starve-each-other.md) | With several creators at a limit, `semget` blocked for seconds |
| [cpu-limit-kills-job](cpu-limit-kills-job.md) | ulimit -t killed a job whose processes were all far below it |
| [cpu-timer-gives-eintr](cpu-timer-gives-eintr.md) | A POSIX timer of processor time ended a lone thread's sleep |
| [crash-undo-order](crash-undo-order.md) | A crashed machine's undo came after that of a later exit |
| [crossed-transfers-hang](crossed-transfers-hang.md) | Static programs' direct transfers waited for each other's pages for ever |
| [crowd-taken-for-heavy](crowd-taken-for-heavy.md) | A crowded node got no aggregators |
| [cut-off-unlock](cut-off-unlock.md) | A cut-off node's unlock returned 0 |
| [data-file-marked-by-shell](data-file-marked-by-shell.md) | A shell made a daemon's data file its standard error |
| [dead-council-name-blocks-start](dead-council-name-blocks-start.md) | No agent could start once a dead council machine's name was gone |
| [dead-rack-no-undo](dead-rack-no-undo.md) | A dead rack's undo was never applied if it held most of the nodes |
| [dead-rack-stops-go-together](dead-rack-stops-go-together.md) | With one rack off, restarting two machines of the other lost pages |
| [dead-reader-blocks-healthy-sets](dead-reader-blocks-healthy-sets.md) | A process that was killed in a mere read held up its undo until a cut healed |
| [dead-receivers-stall-home](dead-receivers-stall-home.md) | Many dead receivers of one queue could stall its home |
| [dead-senders-signal-still-late](dead-senders-signal-still-late.md) | A signal can still arrive after a pipe has shown its sender's end |
| [dead-sleeper-blocks-healthy-sets](dead-sleeper-blocks-healthy-sets.md) | A killed receiver held up its node's other processes until a cut healed |
| [dead-writer-loses-page](dead-writer-loses-page.md) | A killed process's waiting store cost a saved page |
| [detach-then-send](detach-then-send.md) | A private run was unsaved after `shmdt` and a later `msgsnd` |
| [detached-worker-gets-hangup](detached-worker-gets-hangup.md) | A program that has left its launcher's group still gets that group's signals |
| [device-number-outlives-loss](device-number-outlives-loss.md) | A node kept a stopgap device number after a recovery |
| [differences-that-stay](differences-that-stay.md) | Six differences for which we found no safe fix |
| [direct-writes-stop-releases](direct-writes-stop-releases.md) | Direct writes that never paused held up a node's releases |
| [doctor-misleads-users](doctor-misleads-users.md) | `doctor` gave a user false remedies |
| [doctor-skips-folders](doctor-skips-folders.md) | `doctor` found nothing wrong with a bad `run_dir` or `data_dir` |
| [double-sem-unlink](double-sem-unlink.md) | Two racing sem_unlink calls both succeeded |
| [drain-dead-node](drain-dead-node.md) | A drain of a dead node never ended |
| [drain-drops-hand-back](drain-drops-hand-back.md) | A node that was cut off during a drain left with its pages unsent |
| [drain-empty-name](drain-empty-name.md) | `keyspan drain ""` drained the local node |
| [drain-leaks-job-space](drain-leaks-job-space.md) | A job's space outlived a drain, and its rerun found the old objects |
| [drain-never-fails-on-stuck-save](drain-never-fails-on-stuck-save.md) | A drain whose last save could not finish neither ended nor failed |
| [drain-says-drained-after-crash](drain-says-drained-after-crash.md) | A drain took a crash for success |
| [drain-wrong-namesake](drain-wrong-namesake.md) | A drain stopped another machine of the same name |
| [dropped-rights-stay](dropped-rights-stay.md) | A process kept the rights that it had dropped |
| [dump-ignores-close](dump-ignores-close.md) | `keyspan dump` reported a truncated backup as whole |
| [dump-invents-lost-pages](dump-invents-lost-pages.md) | `keyspan dump` reported lost pages that were not lost |
| [dumping-receiver](dumping-receiver.md) | A crashed program's threads took messages while its core was written |
| [dup2-loses-file](dup2-loses-file.md) | dup2 beside another thread's call lost the descriptor |
| [early-orphan-never-learns](early-orphan-never-learns.md) | A program whose launcher ended before `keyspan run` started never learns of it |
| [early-tree-signal-lost](early-tree-signal-lost.md) | A signal for each process of a task that has only just started can be lost |
| [early-wrapper-passes-shim](early-wrapper-passes-shim.md) | A preloaded wrapper that is called very early passes the shim by |
| [eintr-without-handler](eintr-without-handler.md) | Calls gave EINTR in a program without handlers |
| [epilog-removes-running-job](epilog-removes-running-job.md) | One node's epilog removed the objects of tasks that still ran |
| [exec-deadlock](exec-deadlock.md) | `exec` in a threaded program hung its agent for ever |
| [exec-killed-by-wake](exec-killed-by-wake.md) | Keyspan's wake signal killed a program that a second thread had just executed |
| [exit-many-attachments](exit-many-attachments.md) | Workers with many attachments got their node expelled |
| [exits-with-many-sets-expel](exits-with-many-sets-expel.md) | A job's normal end got its node expelled |
| [expelled-nodes-signal-lands](expelled-nodes-signal-lands.md) | A signal arrived long after its sender had been declared dead |
| [failed-exec-unguards-other](failed-exec-unguards-other.md) | One thread's failed `exec` let the wake signal kill another's new program |
| [failed-remap-unmaps](failed-remap-unmaps.md) | A refused `SHM_REMAP` unmapped what was there |
| [false-enospc](false-enospc.md) | ENOSPC came below the limit while others created and removed |
| [fault-tests-missed-a-release](fault-tests-missed-a-release.md) | No fault test saw a release that did not wait |
| [file-lock-refused-needlessly](file-lock-refused-needlessly.md) | Locks that guarded no segment were refused |
| [file-lock-splits](file-lock-splits.md) | A lock in or on a local file was silently one for each machine |
| [first-inline-call-eintr](first-inline-call-eintr.md) | A dynamic program's first inline system call can give EINTR |
| [flock-misses-alarm](flock-misses-alarm.md) | An alarm did not end the wait for a file lock |
| [force-council-does-nothing](force-council-does-nothing.md) | `force-council` silently failed if half of the other nodes had died with the voters |
| [force-council-false-success](force-council-false-success.md) | `force-council` reported a leader, though none formed |
| [force-council-forks-map](force-council-forks-map.md) | `force-council` on a leader that had been cut off aborted its agent, and lost last copies |
| [force-council-former-voter](force-council-former-voter.md) | Beside former voters, `force-council` did nothing or made two councils |
| [force-council-needs-a-voter](force-council-needs-a-voter.md) | `force-council` did nothing once every voter was gone |
| [force-council-wipes-cluster](force-council-wipes-cluster.md) | A council log from before a restart made a recovery throw out a living cluster |
| [force-council-word-splits](force-council-word-splits.md) | `force-council` beside a cut-off former voter split the cluster |
| [forked-child-loses-pages](forked-child-loses-pages.md) | A forked child's memory was booked to another process |
| [free-mutex-caught-held](free-mutex-caught-held.md) | The watch for busy locks slowed down healthy ones |
| [freeze-cuts-batches](freeze-cuts-batches.md) | A freeze ended a wait for several events or messages early |
| [freeze-cuts-traced-write](freeze-cuts-traced-write.md) | A freeze or an ignored signal ended a static program's `write` short |
| [freeze-cuts-write](freeze-cuts-write.md) | A freeze ended a blocked `write` or `recv` short |
| [freeze-drops-counted-sleeper](freeze-drops-counted-sleeper.md) | After an agent's stall, a counted sleeper missed its zero |
| [freeze-restarts-time-out](freeze-restarts-time-out.md) | A freeze started a wait's time-out again |
| [frozen-receiver](frozen-receiver.md) | A suspended job's sleepers took messages and locks |
| [ftok-errno-514](ftok-errno-514.md) | ftok failed with errno 514 |
| [full-mask-delays-signals](full-mask-delays-signals.md) | A waiting thread got each signal half a second late |
| [full-mask-still-delays](full-mask-still-delays.md) | A waiting thread's signals are late beside a busy first thread that blocks them all |
| [full-queue-eased](full-queue-eased.md) | A fault scenario was eased when a fix slowed a full queue |
| [full-run-loses-hand-back](full-run-loses-hand-back.md) | A node whose `run_dir` was full lost the pages that it came back to hand over |
| [futex-view-takes-address](futex-view-takes-address.md) | The shim's brief mappings took addresses that the program had freed |
| [futex-wait-loses-page](futex-wait-loses-page.md) | A node that only waited on a futex took the page with it |
| [futex-wait-misses-signal](futex-wait-misses-signal.md) | A futex wait slept on after a handler that should have ended it |
| [futex-wait-sees-zeros](futex-wait-sees-zeros.md) | A futex wait for 0 slept on a word that was not 0 |
| [futex-wait-takes-others-eintr](futex-wait-takes-others-eintr.md) | A futex wait gave EINTR for a signal that another thread handled |
| [futex-wakes-expel](futex-wakes-expel.md) | A burst of futex wakes got another node expelled |
| [get-never-refused](get-never-refused.md) | A creation over the limit was neither granted nor refused |
| [getppid-diverts-signals](getppid-diverts-signals.md) | A thread that polled `getppid` lost its signals to other threads |
| [gprof-gives-eintr](gprof-gives-eintr.md) | A profiled program's `semop` gave EINTR |
| [group-signal-lost-at-start](group-signal-lost-at-start.md) | A signal for the process group was lost while keyspan run started |
| [handler-runs-inside-call](handler-runs-inside-call.md) | A handler ran inside a call, which then never returned |
| [handshakes-stall-a-crowd](handshakes-stall-a-crowd.md) | A full queue fell behind while its callers' connections opened |
| [heads-stay-beside-a-hog](heads-stay-beside-a-hog.md) | No head moved to a node on which a user was stopped for memory |
| [held-call-follows-claim](held-call-follows-claim.md) | A slow agent carried out the call of a thread that a debugger held |
| [hidepid-refuses-reply](hidepid-refuses-reply.md) | Under hidepid, a reply to another node's signal gave EPERM |
| [hook-jump-kills-threads](hook-jump-kills-threads.md) | Loading UCX killed a thread that was in `free` |
| [hop-counts-flake](hop-counts-flake.md) | Three scenarios that count hops failed for a few seeds in a thousand |
| [hot-page-holds-sigterm](hot-page-holds-sigterm.md) | SIGTERM did not end a process at a hot page whose shard was cut off |
| [hot-page-misses-outside-write](hot-page-misses-outside-write.md) | A thread at a hot page missed a write to its own memory |
| [huge-page-hides-transfer](huge-page-hides-transfer.md) | A transfer into a huge page could go unseen |
| [hung-agent-never-ends](hung-agent-never-ends.md) | An agent that hung stayed so for ever |
| [hung-disk-stop-never-ends](hung-disk-stop-never-ends.md) | An agent whose disk hung never ended |
| [hung-disk-then-crash](hung-disk-then-crash.md) | One voter's hung disk and another's crash froze the cluster |
| [id-comes-back](id-comes-back.md) | A removed id named a new object after 8,192 creations |
| [idle-client-blocks-metrics](idle-client-blocks-metrics.md) | One idle connection held up the metrics for 30 s |
| [ignored-signal](ignored-signal.md) | At a hot page, an ignored signal interrupted another thread |
| [info-call-freezes-all-keys](info-call-freezes-all-keys.md) | A status call that met a cut stopped every creation and removal |
| [inline-calls-keep-eintr](inline-calls-keep-eintr.md) | A dynamic program's inline calls gave EINTR again and again |
| [ipcrm-splits-named-lock](ipcrm-splits-named-lock.md) | ipcrm -a unlinked named semaphores |
| [ipcs-bars-shmat](ipcs-bars-shmat.md) | One ipcs stopped every shmat of a segment whose processes kept forking |
| [just-frozen-takes-message](just-frozen-takes-message.md) | A thread that had only just been frozen took a message |
| [key-owned-by-user](key-owned-by-user.md) | The agent accepted a cluster key that an ordinary user owned |
| [kill-eagain](kill-eagain.md) | kill gave EAGAIN while the target's node lost its programs |
| [kill-hits-other-node](kill-hits-other-node.md) | A node that ran out of pids killed another node's processes |
| [kill-own-group-misses](kill-own-group-misses.md) | A job script's `kill -- -$$` missed its workers |
| [killed-receivers-stall-node](killed-receivers-stall-node.md) | A stream of killed receivers stalled their node's other calls |
| [killed-remove-is-torn](killed-remove-is-torn.md) | A process that is killed in `MADV_REMOVE` leaves some pages zeroed and some not |
| [killed-signaller-holds-its-node](killed-signaller-holds-its-node.md) | A process that dies inside `kill` holds up its locks until the target's node answers |
| [last-listed-stop-freezes](last-listed-stop-freezes.md) | After the last listed machine was restarted, the council waited for a forgotten one |
| [late-control](late-control.md) | A creation, removal, setting or last pid took effect after its process's death was seen |
| [late-hot-write](late-hot-write.md) | A write to a hot page landed after its process's death was seen |
| [late-remove-wipes-pages](late-remove-wipes-pages.md) | A killed process's MADV_REMOVE wiped what the next holder of its lock wrote |
| [late-request](late-request.md) | A request that came after its segment's free aborted the agent |
| [late-semop](late-semop.md) | A semop or msgsnd took effect after its thread's death was seen |
| [late-shmat](late-shmat.md) | A stopped thread's shmat raised shm_nattch after the stop was seen |
| [late-space-removal](late-space-removal.md) | A read-only `space list` destroyed messages sent since a recovery |
| [late-undo-op-serves-later-sleeper](late-undo-op-serves-later-sleeper.md) | A dead process's call got past the summons |
| [late-zero](late-zero.md) | A wait for zero saw a zero that was gone before it began |
| [leak-sanitizer-fails-at-times](leak-sanitizer-fails-at-times.md) | A program with Clang's AddressSanitizer failed now and then as it ended |
| [leak-sanitizer-fails-with-handler](leak-sanitizer-fails-with-handler.md) | A program with Clang's AddressSanitizer and a signal handler fails as it ends |
| [library-stat-passed-over](library-stat-passed-over.md) | A library's own `stat` was skipped if the library also used `stat64` |
| [listing-stalls-agent](listing-stalls-agent.md) | Listing many objects froze or expelled the node |
| [long-queue-cascade](long-queue-cascade.md) | Dropping a copy of a very long queue got the node suspected |
| [long-queue-expels](long-queue-expels.md) | A node behind a lossless queue of 400 ms was expelled |
| [lost-list-hides-segments](lost-list-hides-segments.md) | A long list of lost pages left whole segments out |
| [lost-page-stops-releases](lost-page-stops-releases.md) | A direct write that met a lost page held up a node's releases |
| [lost-wakeup](lost-wakeup.md) | A futex sleeper on another node was never woken |
| [map-patience-not-paced](map-patience-not-paced.md) | In a large cluster, a member that got no map was given up sooner than the manual says |
| [metric-counts-no-access](metric-counts-no-access.md) | `lost_page_faults_total` rose with no access |
| [mount-test-flake](mount-test-flake.md) | A test of mounts failed when another test ended |
| [moved-process-unfenced](moved-process-unfenced.md) | A process that changed cgroup ran on after its undo was applied |
| [mpi-misses-free](mpi-misses-free.md) | MPI libraries did not hear that `free` had unmapped a buffer |
| [mpich-still-misses-free](mpich-still-misses-free.md) | A linked UCX still did not hear `free` |
| [munmap-runs-without-its-mmap](munmap-runs-without-its-mmap.md) | A library's own `munmap` ran, and its `mmap` did not |
| [musl-name-refused-on-own-node](musl-name-refused-on-own-node.md) | Two musl processes of one node were refused their own semaphore |
| [musl-semaphore-splits](musl-semaphore-splits.md) | musl programs on three nodes each took one named semaphore |
| [named-semaphore-splits](named-semaphore-splits.md) | Dynamic programs without the shim each took one named semaphore |
| [narrow-path-flaps](narrow-path-flaps.md) | A path that dropped large packets was left and retaken for ever |
| [narrow-port-expels-healthy](narrow-port-expels-healthy.md) | The council's knock could not tell which node had the narrow port |
| [nattch-after-mprotect](nattch-after-mprotect.md) | shm_nattch forgets pieces that Linux keeps apart |
| [nested-run-kills-server](nested-run-kills-server.md) | Ending a nested run as it started killed earlier runs' programs |
| [new-advice](new-advice.md) | Newer advice removed nothing, or never returned |
| [new-node-looks-dead](new-node-looks-dead.md) | A node that was cut off for a moment said that a live process did not exist |
| [newer-preload-stops-run](newer-preload-stops-run.md) | `keyspan run` does not start beside a preloaded tool that needs a newer libstdc++ |
| [no-descriptors-kills](no-descriptors-kills.md) | An agent that was short of descriptors killed programs, and one short of tasks ended |
| [odd-settings-outlive-their-node](odd-settings-outlive-their-node.md) | One machine's wrong setting kept every node out, even after it was corrected |
| [old-spawn-skips-shell](old-spawn-skips-shell.md) | An old program's `posix_spawn` of a script without `#!` gave ENOEXEC |
| [old-stat-recurses](old-stat-recurses.md) | A library's old `stat` stub recursed until the stack ran out |
| [one-thread-keeps-a-mutex](one-thread-keeps-a-mutex.md) | A worker that retook a mutex at once kept it from other nodes |
| [orphan-never-learns](orphan-never-learns.md) | A first program never saw its launcher end |
| [own-death-signal-never-comes](own-death-signal-never-comes.md) | A first program's own `PR_SET_PDEATHSIG` does not fire when its launcher ends |
| [own-exit-late-call](own-exit-late-call.md) | A dead process's msgrcv took a message that was sent after its end |
| [own-group-signal-still-twice](own-group-signal-still-twice.md) | A program in a process group of its own gets a scheduler's signal twice |
| [passed-over-takes-higher-type](passed-over-takes-higher-type.md) | A receiver that had been passed over took a higher type than was queued |
| [patient-request-never-ends](patient-request-never-ends.md) | A guess at a write right stayed open for ever |
| [pid-1-not-listed](pid-1-not-listed.md) | `ps -p 1` found nothing |
| [pids-come-back-soon](pids-come-back-soon.md) | A dead process's pid came back at the very next fork |
| [pinned-read-only-attachment](pinned-read-only-attachment.md) | A process whose read-only attachment was pinned read old data |
| [posix-queues-not-the-machines](posix-queues-not-the-machines.md) | POSIX queues had neither their machine's limits nor its names |
| [private-enospc](private-enospc.md) | Objects without a key got ENOSPC far below the limit |
| [private-ids-run-out](private-ids-run-out.md) | Private sets and queues made in turn ran out at half the stated number |
| [private-mounts-collide](private-mounts-collide.md) | A test of `ftok` failed once on a machine with many mounts |
| [private-table-thrashes](private-table-thrashes.md) | Random stores to a private table stay at a round trip each |
| [privileged-programs-refused](privileged-programs-refused.md) | Privileged programs lost their real user and their capabilities |
| [proc-descriptor-stale](proc-descriptor-stale.md) | An open /proc/PID of another node said "alive" for ever |
| [prolog-lost-at-expulsion](prolog-lost-at-expulsion.md) | A prolog that began early in a cut left its job with no space |
| [prolog-misses-joining-node](prolog-misses-joining-node.md) | Slurm's prolog gave up on a node that was joining or frozen |
| [rack-return-sigbus](rack-return-sigbus.md) | A rack's return killed a job on the other rack with SIGBUS |
| [rack-stop-forgets-turn](rack-stop-forgets-turn.md) | Stopping the leader's rack still gave SIGBUS to a job on the other |
| [rack-stop-sigbus](rack-stop-sigbus.md) | Stopping one rack gave SIGBUS to a job on the other |
| [read-costs-memory](read-costs-memory.md) | Reading unwritten pages used up the owner's memory for good |
| [read-only-readers-expel](read-only-readers-expel.md) | Idle read-only attachments got a healthy node expelled |
| [rebind-takes-deep-bound-call](rebind-takes-deep-bound-call.md) | The shim took a deeply bound plug-in's call from its own library |
| [reboot-all-when-full](reboot-all-when-full.md) | On a full cluster, one agent outlived a stop of all, and a reboot became a loss |
| [reboot-all-window](reboot-all-window.md) | A machine that returned as the last ones stopped turned a reboot into a loss of every shard |
| [reboot-reuses-ids](reboot-reuses-ids.md) | A reboot that a newcomer lived through gave out the old ids again |
| [recalls-starve-saves](recalls-starve-saves.md) | Beside many read-only attachments, recalls starved the save of a page |
| [refused-undo-charged](refused-undo-charged.md) | Refused SEM_UNDO calls used up the memory of the set's owner |
| [relay-seen-beside-mounts](relay-seen-beside-mounts.md) | A static program still took a signal's relay for its sender |
| [release-beside-pipe](release-beside-pipe.md) | A release went ahead without a page that the kernel held for I/O |
| [release-passes-slow-aio](release-passes-slow-aio.md) | A release passes a written page that stays pinned |
| [release-storm-expels](release-storm-expels.md) | Many releases at once got a node expelled |
| [released-pages](released-pages.md) | A crash lost pages that a program had finished and announced |
| [remote-cmdline-has-no-end](remote-cmdline-has-no-end.md) | Seeking the end of another node's `cmdline` gave EINVAL |
| [remote-drain-waits](remote-drain-waits.md) | A drain from another node waited for ever on a stuck last save |
| [remote-exe-has-wrong-inode](remote-exe-has-wrong-inode.md) | Another node's /proc/PID/exe had a made-up inode |
| [remote-proc-offset-splits](remote-proc-offset-splits.md) | Commands did not share the offset of another node's /proc file |
| [remove-large-segments](remove-large-segments.md) | Removing many large segments hung the cluster |
| [removed-space-reopens](removed-space-reopens.md) | A removed space gave ENOENT and ENOSPC after `accept-loss` |
| [replaced-council-host-unknown](replaced-council-host-unknown.md) | Listed machines that were replaced at new addresses no longer counted as listed |
| [requeue-breaks-later-jobs](requeue-breaks-later-jobs.md) | Jobs that a requeued job submitted could not enter their space |
| [restart-all-loses-shards](restart-all-loses-shards.md) | Restarting every machine at once lost some shards and kept the rest |
| [restart-all-when-full](restart-all-when-full.md) | Restarting every machine at once lost nearly all shards, if the data did not fit on two |
| [resumed-sendfile-raises-sigpipe](resumed-sendfile-raises-sigpipe.md) | A resumed `sendfile` raised SIGPIPE, or lost its count |
| [resumed-transfer-eats-error](resumed-transfer-eats-error.md) | A resumed transfer swallowed its socket's error, and never timed out |
| [returned-rack-leaves-bytes-uneven](returned-rack-leaves-bytes-uneven.md) | After a rack had returned, the bytes stayed uneven, and new pages gave SIGBUS |
| [returning-rack-lopsided](returning-rack-lopsided.md) | The first machine of a returning rack kept three times its share |
| [rm-leaves-named-semaphore](rm-leaves-named-semaphore.md) | Removing a named semaphore's file left the semaphore |
| [rmid-gives-einval](rmid-gives-einval.md) | A sleeper that was signalled as its object was removed got EINVAL |
| [rt-signal-order-and-mask](rt-signal-order-and-mask.md) | A real-time signal that interrupted a call came last, or stayed blocked |
| [run-changes-credentials](run-changes-credentials.md) | keyspan run changed its caller's effective ids |
| [run-loses-ambient](run-loses-ambient.md) | `keyspan run` lost its caller's ambient capabilities |
| [run-loses-parent-death-signal](run-loses-parent-death-signal.md) | A user's program outlived the launcher that it had asked to die with |
| [run-needs-more-descriptors](run-needs-more-descriptors.md) | `keyspan run` needed one descriptor more than in 0.4.0 |
| [run-returns-unsaved](run-returns-unsaved.md) | `keyspan run` and `shmdt` returned with pages unsaved |
| [runner-first-signal-comes-twice](runner-first-signal-comes-twice.md) | A signal for `keyspan run`, and then for each of its processes, can arrive twice |
| [salloc-splits-job](salloc-splits-job.md) | Under salloc, a job's master and its workers were in different spaces |
| [same-key-enospc](same-key-enospc.md) | ENOSPC came at the 257th object of one shard |
| [scheduler-signal-comes-twice](scheduler-signal-comes-twice.md) | Each of Slurm's signals reached a program twice |
| [sem-open-errno-513](sem-open-errno-513.md) | `sem_open` failed with errno 513 when a signal was handled |
| [sem-open-few-descriptors](sem-open-few-descriptors.md) | Short of descriptors, sem_open made a second semaphore |
| [semaphore-file-is-dangling](semaphore-file-is-dangling.md) | `chmod` and `test -e` find no file for a named semaphore |
| [send-with-room-gets-eintr](send-with-room-gets-eintr.md) | A msgsnd that always had room gave EINTR |
| [sender-in-proc](sender-in-proc.md) | A process that signalled another node looked dead there |
| [sendfile-sigpipe-after-reset](sendfile-sigpipe-after-reset.md) | A resumed `sendfile` died of SIGPIPE after a TCP reset |
| [sendfile-sigpipe-at-thaw](sendfile-sigpipe-at-thaw.md) | A resumed `sendfile` died of SIGPIPE if its peer left as the node thawed |
| [setuid-enter-drops-setarch](setuid-enter-drops-setarch.md) | keyspan run turned address randomization back on |
| [sg-loses-the-shim](sg-loses-the-shim.md) | The programs that `sg` or `newgrp` started had no shim |
| [shim-takes-library-names](shim-takes-library-names.md) | The shim's new wrappers took names from a program's libraries |
| [shm-lock-walks-all-slots](shm-lock-walks-all-slots.md) | An ordinary user's `SHM_LOCK` is slow |
| [shmat-ignores-sigterm](shmat-ignores-sigterm.md) | SIGTERM did not end a shmat whose home was out of reach |
| [shmat-uses-first-threads-capabilities](shmat-uses-first-threads-capabilities.md) | `shmat` was judged by the first thread's capabilities |
| [sigcont-lost](sigcont-lost.md) | SIGTSTP and then SIGCONT left a sleeper stopped |
| [sigkill-misses-setuid-program](sigkill-misses-setuid-program.md) | kill -9 of keyspan run left a program that had changed its ids running |
| [six-hearings](six-hearings.md) | A busy segment's status could miss an exit |
| [sleeper-starves](sleeper-starves.md) | A sleeper on a mutex starved while another node had takers |
| [slow-exit](slow-exit.md) | A release went ahead unsaved while another process was slow to exit |
| [slow-fill](slow-fill.md) | A slowly filled buffer was taken for a private run |
| [slow-link-expels](slow-link-expels.md) | A node with a slow uplink was expelled as unreachable |
| [slow-path-not-relayed](slow-path-not-relayed.md) | A node on a slow path was expelled, not relayed, when TCP to one peer was blocked |
| [slow-tree-kill-comes-twice](slow-tree-kill-comes-twice.md) | A slow walk of the process tree signals the program twice |
| [space-list-hangs-when-full](space-list-hangs-when-full.md) | `keyspan space list` gave no answer while a repair found no room |
| [spared-process-repeats-store](spared-process-repeats-store.md) | A process that was given up for dead survived, and repeated its store |
| [spin-livelock](spin-livelock.md) | A spin lock never reached another node if its holder locked again at once |
| [spin-lock-out-of-order](spin-lock-out-of-order.md) | A spin lock behind a global pointer no longer passed in order |
| [stack-flag-fools-proof](stack-flag-fools-proof.md) | A stop flag on the stack was taken for a constant, so a crash lost pages that a loop never reached |
| [stale-after-accept-loss](stale-after-accept-loss.md) | A node that was behind with the map read old data after a recovery |
| [stale-call-follows-claim](stale-call-follows-claim.md) | A slow agent carried out a stopped thread's call |
| [stale-id-starves-creation](stale-id-starves-creation.md) | Calls on a removed id kept a creation from ever running |
| [static-fork-hangs](static-fork-hangs.md) | A static program's child never ran |
| [static-getppid-turns-zero](static-getppid-turns-zero.md) | A static first program's `getppid` turned to 0 |
| [static-orphan-wrong-state](static-orphan-wrong-state.md) | A static child whose parent was killed as it forked lost its segments |
| [static-rm-leaves-semaphore](static-rm-leaves-semaphore.md) | A static program's removal of a named semaphore took only its link |
| [static-sandbox-unlink-killed](static-sandbox-unlink-killed.md) | A program's own seccomp filter killed it at an `unlink` in `/dev/shm` |
| [static-shm-unlink-waits](static-shm-unlink-waits.md) | A static program's `shm_unlink` of an absent name waited for the cluster |
| [static-wait-ignores-sigterm](static-wait-ignores-sigterm.md) | SIGTERM did not end a static program that waited outside a System V call |
| [stop-after-new-address](stop-after-new-address.md) | After a machine returned at a new address, its stop moved no shard |
| [stop-fails-post](stop-fails-post.md) | A stop made a semop that cannot sleep fail with EINTR |
| [stop-gives-up-on-large-shard](stop-gives-up-on-large-shard.md) | A stop called a shard that was being copied at full speed stuck |
| [stop-gives-up-saving](stop-gives-up-saving.md) | A stop abandoned its last save after 20 s, in silence |
| [stop-ignores-run-dir](stop-ignores-run-dir.md) | With `run_dir` set, a stop moved no shard |
| [stop-waits-for-ever](stop-waits-for-ever.md) | A stop waited for ever for a turn that the council could not give |
| [stops-give-up-together](stops-give-up-together.md) | Stops that waited behind a stuck drain gave up together |
| [stuck-probe](stuck-probe.md) | A finished result stayed unsaved beside a counter |
| [stuck-program-holds-node](stuck-program-holds-node.md) | One program on a hung disk kept its node out of the cluster |
| [suite-libraries-stop-run](suite-libraries-stop-run.md) | `keyspan run` did not start beside a suite's old libstdc++ |
| [suspects-end-sets-last-pid](suspects-end-sets-last-pid.md) | A suspected node's late end replaced a later caller's pid |
| [tail-of-remote-proc-torn](tail-of-remote-proc-torn.md) | `tail` printed a torn line of another node's /proc/PID/status |
| [task-hook-too-late](task-hook-too-late.md) | A batch task's libraries started outside Keyspan |
| [tcp-block-starves-map](tcp-block-starves-map.md) | One blocked connection kept a node on an old map for ever |
| [tcp-block-stops-council](tcp-block-stops-council.md) | One blocked connection and one crash stopped the council |
| [tcp-wall-never-expelled](tcp-wall-never-expelled.md) | A node whose TCP was blocked was never expelled while small calls went on |
| [tests-on-a-slow-host](tests-on-a-slow-host.md) | Four suites failed while the host took the cores away |
| [thawed-semop-sleeps-on](thawed-semop-sleeps-on.md) | A thawed semop went on sleeping, where Linux gives EINTR |
| [thread-exec-trips-sandbox](thread-exec-trips-sandbox.md) | A program's own seccomp filter killed it at a second thread's `exec` |
| [threads-keep-a-mutex](threads-keep-a-mutex.md) | A process that took a lock again with no fault kept it from other nodes |
| [threads-keep-a-semaphore](threads-keep-a-semaphore.md) | A process's threads kept a POSIX semaphore from other nodes |
| [three-copies-one-crash](three-copies-one-crash.md) | With three copies on three nodes, one crash stopped every call |
| [time-out-needs-its-page](time-out-needs-its-page.md) | A timed lock died of SIGBUS when its holder's node had crashed |
| [timed-wait-misses-post](timed-wait-misses-post.md) | `sem_timedwait` timed out although another node had posted in time |
| [timed-wait-misses-signal](timed-wait-misses-signal.md) | `pthread_cond_timedwait` timed out although another node had signalled in time |
| [timer-starves-direct-write](timer-starves-direct-write.md) | A timer kept a direct write from starting |
| [torn-info](torn-info.md) | MSG_INFO gave a count that was never true (partly open) |
| [traced-timeout-never-ends](traced-timeout-never-ends.md) | A traced program's time-outs started again at each ignored signal |
| [trylock-starves](trylock-starves.md) | A try-lock never returned while others' time-outs went off |
| [tsan-dies-at-login](tsan-dies-at-login.md) | A batch task with ThreadSanitizer died before main |
| [tsan-program-dies-of-wake](tsan-program-dies-of-wake.md) | A ThreadSanitizer program that handled a signal was killed by the wake signal |
| [two-drains-hang](two-drains-hang.md) | Two drains at once left too few nodes, and both hung |
| [two-ends-order](two-ends-order.md) | Two ends on two nodes can be applied in the wrong order (open) |
| [two-execs-killed-by-wake](two-execs-killed-by-wake.md) | The wake signal killed a new program while the first thread was in an `exec` too |
| [two-mremaps](two-mremaps.md) | Two threads that moved attachments made the agent forget one |
| [two-trials-never-elect](two-trials-never-elect.md) | Two trial machines in one council said for ever that it was electing a leader |
| [undo-repairs-starves-layout](undo-repairs-starves-layout.md) | One node that stalled now and then kept every copy in one rack, and hung every drain |
| [uneven-after-refusals](uneven-after-refusals.md) | After a short cut, a full cluster stayed full on some nodes and half empty on others |
| [unkillable](unkillable.md) | SIGKILL did not end a process at a hot page |
| [unlink-bad-pointer-crashes](unlink-bad-pointer-crashes.md) | `unlink` of an unreadable path crashed, where Linux gives EFAULT |
| [unlock-not-saved](unlock-not-saved.md) | The unlock of a wait-for-zero lock returned with its pages unsaved |
| [unserved-drain-hangs](unserved-drain-hangs.md) | The drain of a node that could not start its warden never ended |
| [unshare-in-sandbox](unshare-in-sandbox.md) | A program's own seccomp filter killed it |
| [unversioned-access-misses](unversioned-access-misses.md) | A library that was linked without libc passed the shim by |
| [usage-status](usage-status.md) | `doctor` and `keyspand` ended with 109 on bad usage |
| [user-gets-userfaultfd](user-gets-userfaultfd.md) | Any user can get a privileged userfaultfd |
| [user-keeps-a-page](user-keeps-a-page.md) | Any user could get a node expelled, or keep a page |
| [user-misleads-agent](user-misleads-agent.md) | A user could put another's pid in shm_lpid |
| [user-sees-past-hidepid](user-sees-past-hidepid.md) | A node's /proc ignored hidepid |
| [user-stalls-agent](user-stalls-agent.md) | A user could stop an agent by passing it a file |
| [user-takes-all](user-takes-all.md) | One user could use up an agent's descriptors |
| [v1-frozen-takes-message](v1-frozen-takes-message.md) | A thread that cgroup v1 had frozen took messages and locks |
| [voter-in-wrong-rack](voter-in-wrong-rack.md) | A drained voter's seat went to a rack that already had one |
| [wake-kills-agent](wake-kills-agent.md) | A futex wake between incarnations crashed the agent |
| [wake-waits-for-lease](wake-waits-for-lease.md) | After a crash, `FUTEX_WAKE` waited for the lease |
| [wake-wide-sleepers](wake-wide-sleepers.md) | One post to thousands of wide semops hung an agent |
| [walled-newcomer](walled-newcomer.md) | A machine that joined with its TCP blocked stalled every job, again and again |
| [walled-node-gets-shards](walled-node-gets-shards.md) | A node whose TCP was blocked was expelled, and then given shards again |
| [walled-node-keeps-old-map](walled-node-keeps-old-map.md) | A node that no connection reached kept its lease on an old map |
| [warden-stopped-while-frozen](warden-stopped-while-frozen.md) | A warden that was stopped during a freeze left its programs frozen for ever |
| [warning-in-data-file](warning-in-data-file.md) | A warning overwrote a daemon's data file |
| [weak-timedlock-finds-shim](weak-timedlock-finds-shim.md) | A program without libpthread found the shim's `pthread_mutex_timedlock` |
| [wide-read-of-proc-crashes](wide-read-of-proc-crashes.md) | `fgetws` on /proc/PID/status crashed |
| [wide-undo-hangs-cluster](wide-undo-hangs-cluster.md) | Wide `SEM_UNDO` calls beside other holders stalled the agents |
| [worker-steals-mains-signal](worker-steals-mains-signal.md) | A thread in a System V call takes a signal that is due in the first thread |
| [zeros-after-kill](zeros-after-kill.md) | Programs read zeros when the agent, the warden and the anchor were killed together |
