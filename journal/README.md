# Journal

The journal records [decisions](#decisions), [measurements](#measurements) and [bugs](#bugs): the problem, what was tried, the numbers, and the wrong guesses. Figures here
are those of the day; the current ones are in [docs/performance.md](../docs/performance.md).

The first complete version is called `baseline` here. It is commit 9f4b502f68d7e8c9f08e8486dcdb248189035f3e.

Most of the commits between 0.7.0 and 0.8.0 were folded into one, 94cbcaa1. The ids that entries give for them can no longer be looked up.

Entries keep the words of their day. A *tenant* is now a lease client, a *sounder* a reachability probe, a *scout* a path probe, a *parcel* a data packet, a *letter* an envelope,
the *census* the quota server, an *allowance* a quota, and a *journey* a remote execution.

## Decisions

### Replication

- [Sessions instead of call ids](decisions/sessions.md)
- [Repairing page shards without stalling misses](decisions/repair-order.md)
- [Placing 3,072 shards](decisions/placement.md)
- [Moving a large shard](decisions/moving-large-shards.md)
- [One memory budget for each agent](decisions/memory-budget.md)
- [Moving a head to its caller](decisions/moving-heads.md)
- [Putting a page shard's head at its writer](decisions/heads-at-writers.md)
- [Moving a hot shard off a slow machine](decisions/leaving-slow-machines.md)
- [Relieving a slow node of its shards](decisions/relieving-slow-nodes.md)
- [Reporting lost pages, and a job's own wait for them](decisions/reporting-lost-pages.md)
- [Mending a lost packet in a few round trips](decisions/tail-probes.md)
- [Short critical sections, and copies of pinned pages](decisions/short-critical-sections.md)
- [Walks through pinned pages, and proofs for readers](decisions/walks-and-readers.md)

### The council

- [Suspecting in 250 ms without loading the leader](decisions/failure-detection.md)
- [Why a write still waits for a dead reader's lease](decisions/a-dead-readers-copies.md)
- [Founding and recovering the council](decisions/council-recovery.md)
- [Founding by a command, and retiring the listed machines](decisions/founding-and-retiring.md)
- [When a stopped agent may end](decisions/stops-and-shutdown.md)
- [Stewards: taking the renewals off the leader](decisions/stewards.md)
- [Whom to expel when two nodes cannot talk](decisions/quarrels.md)
- [Swapping a dead voter](decisions/swapping-voters.md)
- [Known limits under faults](decisions/known-limits-under-faults.md)

### The network

- [TLS for streams, sealed datagrams for leases](decisions/transport.md)
- [Parcels: calls in datagrams](decisions/parcels.md)
- [Funnels: bundling a crowd's packets](decisions/funnels.md)
- [A thousand nodes on a slow network](decisions/strain.md)
- [When every node talks to a thousand others](decisions/a-thousand-peers.md)
- [Meeting peers before a job needs them](decisions/meeting-peers-early.md)
- [Answering a crowd through its own nodes](decisions/fanning-out.md)
- [Ten machines that could not reach everyone](decisions/missing-paths.md)
- [What `doctor` passed, and paths that drop large packets](decisions/doctor-and-narrow-paths.md)

### Calls

- [Handing over to a sleeper](decisions/handing-over-to-sleepers.md)
- [Keeping a lock from a dead machine that only slept on it](decisions/dead-sleepers.md)
- [Ids and cluster-wide limits](decisions/ids-and-limits.md)
- [Creation allowances](decisions/creation-allowances.md)
- [Lending the key table](decisions/lending-keys.md)
- [A thread answers its own gets](decisions/gets-without-the-agent.md)
- [Listing only the slots in use](decisions/listing-slots.md)
- [Key spaces](decisions/key-spaces.md)
- [Limits and memory for each key space](decisions/space-limits.md)
- [Snapshots of a key space](decisions/snapshots.md)
- [How a thread sleeps in a call](decisions/sleeping-in-a-call.md)
- [Letting the kernel hold each caller](decisions/held-calls.md)
- [Held calls are decided in core](decisions/held-calls-in-core.md)
- [A threaded program's `semop` slept on after a brief stop](bugs/brief-stop-gives-no-eintr.md)
- [A crowd at one object](decisions/crowds.md)
- [A segment's statistics](decisions/segment-statistics.md)
- [Named POSIX semaphores](decisions/named-semaphores.md)
- [A claim goes to the whole chain](decisions/claims-to-the-whole-chain.md)
- [A step that tells nobody anything waits for the next packet](decisions/silent-steps-wait.md)
- [Unlocking without waiting](decisions/unlock-permits.md)
- [Barriers, and long lines at a lock](decisions/barriers-and-long-lines.md)
- [A waker waits until its sleeper's node has looked](decisions/waker-waits-for-the-look.md)
- [A queue's head receives in one round trip](decisions/the-head-pledges.md)

### Processes

- [Seeing a process end](decisions/seeing-a-process-end.md)
- [Ordering deaths and stops against calls](decisions/ordering-ends.md)
- [An end whose home is silent](decisions/overdue-ends.md)
- [What state S promises](decisions/state-s.md)
- [Thread ids without the pid-namespace ioctl](decisions/thread-ids.md)
- [Another node's process in /proc](decisions/other-nodes-in-proc.md)
- [Ending a job whose programs are in a child cgroup](decisions/ending-a-job.md)
- [Every forwarded file is a FUSE stream](decisions/spread-streams.md)
- [Serving other nodes' `/proc/PID` through FUSE](decisions/copies-of-proc.md)
- [Refusing a Slurm job that uses one key in two spaces](decisions/one-key-in-a-slurm-job.md)

### Catching calls

- [Serving static programs and inline calls](decisions/tracing-static-programs.md)
- [Inline calls in libraries and generated code](decisions/inline-calls.md)
- [Holding a process in its exit](decisions/held-exits.md)
- [Three hops for every call](decisions/three-hops.md)
- [Calls and functions that the tracer cannot find](decisions/hidden-calls.md)
- [Programs that bring their own libc](decisions/old-libcs.md)
- [One key for one file](decisions/ftok.md)
- [One key for one path](decisions/one-key-for-one-path.md)
- [One device number for one file system](decisions/device-numbers.md)
- [Why each difference from Linux remains](decisions/why-each-difference.md)
- [Files on NFS follow the System V calls](decisions/network-files.md)
- [A machine's own lock may not stand in for the cluster's](decisions/split-locks.md)
- [Decoding each libc once on a node](decisions/decoding-libc-once.md)

### Pages

- [The page protocol: sets of pages over ordered sessions](decisions/page-directory.md)
- [Reading and writing ahead](decisions/reading-and-writing-ahead.md)
- [Saving quiet pages without slowing steady writers](decisions/saving-quiet-pages.md)
- [Saving pages before a release](decisions/saving-before-release.md)
- [What a release leaves out](decisions/sparing-neighbours.md)
- [Short sections, work areas and cliffs](decisions/sections-and-work-areas.md)
- [Removing three settings that lost announced data](decisions/removing-unsafe-settings.md)
- [Tiles under a lock](decisions/tiles-under-a-lock.md)
- [Holding write-ahead to the manual](decisions/bounding-write-ahead.md)
- [A guess never costs another node's data](decisions/guesses-and-other-nodes-data.md)
- [Waiting for lost pages, and giving them up](decisions/waiting-for-lost-pages.md)
- [Private runs](decisions/private-runs.md)
- [Strict or lazy saves for each segment](decisions/lazy-segments.md)
- [Threads and variables at hot pages](decisions/threads-and-variables-at-hot-pages.md)
- [One rule for lazy segments](decisions/one-lazy-rule.md)
- [Guesses for lazy jobs, and those that help strict ones](decisions/guesses-for-lazy-jobs.md)
- [Working sets](decisions/working-sets.md)
- [Proving what a thread will write](decisions/proving-a-loops-writes.md)
- [Cheaper proofs, and summaries of loops](decisions/summaries-of-loops.md)
- [Scouts: running a thread's code ahead on copies](decisions/scouts.md)
- [Reserved pages: the road not taken](decisions/reserved-pages.md)
- [The gate that was not built](decisions/the-gate.md)
- [Reading a model at random](decisions/random-reads.md)
- [Latches before signals' handlers](decisions/latches-before-handlers.md)
- [Keeping a page from a dead machine that only waited for it](decisions/asking-waiting-writers.md)
- [Restoring lost pages only when a kill could have left the result](decisions/exact-restores.md)

### The pager

- [Pages that the kernel has pinned for I/O](decisions/pages-pinned-for-io.md)
- [Following address spaces](decisions/following-address-spaces.md)
- [Taking a page from a process that is inside fork](decisions/protecting-during-fork.md)
- [Programs that keep their address space locked](decisions/programs-that-keep-their-lock.md)
- [Futexes across nodes](decisions/futexes-across-nodes.md)
- [Freeing a large segment without stopping the loop](decisions/freeing-large-segments.md)
- [A hardware error in a page of a segment](decisions/hardware-errors.md)

### Hot pages

- [How hot pages were served in 0.3.0](decisions/hot-page-rules.md)
- [Pinning hot pages](decisions/pinning-hot-pages.md)
- [What a visit costs, and lodging pages at other shards](decisions/lodging-pinned-pages.md)
- [Turns for threads that run flat out](decisions/turns-for-bursts.md)
- [Hot pages under a lock](decisions/hot-pages-under-a-lock.md)
- [Progress on hot pages, with fewer mechanisms](decisions/progress-on-hot-pages.md)
- [One visit for a whole burst of stores](decisions/scripts-for-bursts.md)
- [Serving a visit on the visitor's own core](decisions/escorts.md)

### A node

- [Freezing and fencing a node's programs](decisions/freeze-and-fence.md)
- [Keeping pids inside a node's range](decisions/pid-ranges.md)
- [Entering a node](decisions/entering-a-node.md)
- [Spreading a suite's workers](decisions/spreading-workers.md)
- [Moving forked children](decisions/moving-forked-children.md)
- [Polling for a spread worker's next call](decisions/polling-for-forwarded-calls.md)
- [Guarding the agent against its own users](decisions/guarding-the-agent.md)
- [Bringing ssh logins into Keyspan](decisions/ssh-logins.md)
- [Packaging and stopping](decisions/packaging.md)
- [One build for other distributions](decisions/one-build-for-other-distributions.md)
- [Profiling a job](decisions/profiling-a-job.md)
- [Explaining a job: wall time, causes and remedies](decisions/explaining-a-job.md)

### Speed

- [Fast calls: polling and previews](decisions/polling-and-previews.md)
- [Polling through steady traffic, and naps in a crowd](decisions/polling-and-naps.md)
- [What limits the customer's load, and what each call could be spared](decisions/what-limits-the-load.md)
- [An optimised build of the agent](decisions/an-optimised-agent.md)
- [What a byte costs on a connection](decisions/cost-of-a-byte.md)
- [Packets are what a hot object costs](decisions/packets.md)
- [What is left of a call is waking cores](decisions/waking-cold-cores.md)
- [Mapping, punching and saving off the loop](decisions/page-workers.md)
- [Helper threads for a full loop](decisions/shard-loops.md)
- [Keeping misses ahead of bulk](decisions/misses-and-bulk.md)

### Evidence

- [An imaging job whose image is evidence](decisions/imaging-job.md)
- [Judging against the kernel](decisions/judging-against-the-kernel.md)
- [A seeded simulator of whole clusters](decisions/simulator.md)
- [Checks that a redesign can lean on](decisions/checks-for-redesigns.md)
- [Checking real histories without a search](decisions/history-checker.md)
- [Trying to refute the arguments for 25 known issues](decisions/refuting-known-issues.md)
- [Guarding speed by counts](decisions/guarding-speed-by-counts.md)
- [Finding the tests that fail by chance](decisions/finding-chance-failures.md)
- [Benchmarks that look like real code](decisions/benchmarks-like-real-code.md)
- [Folders and words](decisions/folders-and-words.md)

## Measurements

- [150 machines at 0.4.0](measurements/150-machines-at-0.4.0.md)
- [150 machines, with three-hop calls](measurements/150-machines.md)
- [1,000 machines](measurements/1000-machines.md)
- [Calls and crashes: 0.6.0 against 0.5.0](measurements/calls-in-0.6.0.md)
- [Whole programs after sweeps, short proofs and short critical sections](measurements/after-loans-and-short-sections.md)
- [One harness for Keyspan and the peer](measurements/benchmark-method.md)
- [Calls in round trips](measurements/calls-in-round-trips.md)
- [What the fixes of 0.5.0 cost](measurements/cost-of-0.5.0.md)
- [What a call costs, and what did not make it cheaper](measurements/cost-of-a-call.md)
- [Measuring a failover](measurements/failover-times.md)
- [A job on 1,000 simulated nodes and 400 local ones](measurements/before-1000-machines.md)
- [The figures of 0.3.0](measurements/figures-of-0.3.0.md)
- [The figures of 0.4.0](measurements/figures-of-0.4.0.md)
- [The figures of 0.6.0 and 0.7.0, beside their goals](measurements/figures-of-0.6.0.md)
- [The figures of 0.8.0, beside their goals](measurements/figures-of-0.8.0.md)
- [Whole programs in 0.6.0](measurements/programs-in-0.6.0.md)
- [The final check](measurements/final-check.md)
- [Hunting unlisted differences](measurements/hunting-unlisted-differences.md)
- [What it costs to move a page](measurements/moving-a-page.md)
- [What a save costs](measurements/cost-of-a-save.md)
- [A model of 16 GB on 8 nodes](measurements/a-large-model.md)
- [The open storm](measurements/open-storm.md)
- [Page bandwidth on one machine](measurements/page-bandwidth.md)
- [The roofline of a call](measurements/roofline-of-a-call.md)
- [What each size showed](measurements/scale.md)
- [Time to an image on one machine](measurements/time-to-an-image.md)
- [What each predictor gives](measurements/predictors.md)
- [Where the farm, the transpose and a ring spend their time](measurements/farm-and-transpose.md)
- [What holding calls and exits costs](measurements/cost-of-the-holds.md)
- [Where the time of untuned programs goes](measurements/irregular-programs.md)
- [Why three untuned programs seemed to collapse](measurements/processing-programs.md)
- [The goals for writing to shared memory, and what stops each](measurements/page-goals.md)
- [What proofs, sparing and three hops gained together](measurements/proofs-and-three-hops.md)
- [The customer's load with servers and real locks](measurements/requests-and-locks.md)
- [The floor of a held call](measurements/floor-of-a-held-call.md)
- [4,000 processes on 8 nodes](measurements/thousands-of-processes.md)
- [Where CI's time went](measurements/time-of-ci.md)
- [Following the manual into the code](measurements/following-the-manual.md)
- [Every earlier reproducer, run on 0.6.0](measurements/reproducers-at-0.6.0.md)
- [The reproducers of earlier bug reports, run on 0.8.0](measurements/cases-for-0.8.0.md)
- [Checking the promises after the holds](measurements/checking-the-holds.md)
- [Checking the promises without inquiries](measurements/checking-three-hops.md)
- [Checking the promises with lent keys and crowds](measurements/checking-loans-and-crowds.md)
- [Checking the promises of 0.6.0, and a soak](measurements/checking-0.6.0.md)
- [Checking the promises about shared memory](measurements/checking-the-page-path.md)
- [The headline table for baseline, 0.7.0 and the build with latches](measurements/headline-of-three-builds.md)
- [The headline table for the optimised agent, which stopped under load](measurements/headline-of-the-optimised-agent.md)
- [The headline table after the lazy rule and the optimised agent](measurements/headline-after-the-lazy-rule.md)
- [Where the imaging job's time goes on 150 machines](measurements/where-the-time-goes.md)
- [150 machines, after the work on calls and pages](measurements/150-machines-again.md)
- [The headline table after the work on calls and pages](measurements/headline-after-the-work-on-calls.md)
- [The release check of 0.8.0](measurements/release-check-of-0.8.0.md)
- [The promise check of 0.8.0](measurements/promise-check-of-0.8.0.md)

## Bugs

One file for each bug found since 0.4.0: who found it, its cause, the fix, its test and its cost. All testers are models.
There are also [verdicts on 0.4.0's known bugs](bugs/verdicts.md), [on 0.5.0's](bugs/verdicts-on-0.5.0.md) and [on 0.7.0's](bugs/verdicts-on-0.7.0.md), and an account of [weak tests](bugs/weak-tests.md).

| Bug | What went wrong |
|---|---|
| [accept-loss-does-nothing](bugs/accept-loss-does-nothing.md) | `accept-loss` reported success when nothing was lost yet |
| [accept-loss-hides-lost-pages](bugs/accept-loss-hides-lost-pages.md) | After `accept-loss`, pages gave SIGBUS and nothing was listed as lost |
| [accept-loss-leaks-pages](bugs/accept-loss-leaks-pages.md) | The pages of a segment whose record was lost were never freed |
| [accept-loss-misses-later-loss](bugs/accept-loss-misses-later-loss.md) | `accept-loss` waited 90 s and failed after several `forget`s |
| [accept-loss-returns-early](bugs/accept-loss-returns-early.md) | `accept-loss` returned before the shards had started again |
| [agent-exits](bugs/agent-exits.md) | Shortages and signals could end the agent |
| [agents-grow-with-churn](bugs/agents-grow-with-churn.md) | Agents grew with each key space and each process |
| [alarm-jump-loses-message](bugs/alarm-jump-loses-message.md) | A call that an alarm had timed out took a later message or lock |
| [alternating-tried-locks-silent](bugs/alternating-tried-locks-silent.md) | Two tried file locks that were used in turn earned no message |
| [attach-and-stat-storm](bugs/attach-and-stat-storm.md) | A large job that attached a segment and asked its size overwhelmed the home |
| [batch-stop-loses-shards](bugs/batch-stop-loses-shards.md) | Stopping seven of ten machines lost shards, with no fault |
| [blocked-expels-node](bugs/blocked-expels-node.md) | One `keyspan blocked` got a node expelled |
| [blocked-hides-own](bugs/blocked-hides-own.md) | `keyspan blocked` hid a user's own sleeping process |
| [blocked-misreads-msgrcv](bugs/blocked-misreads-msgrcv.md) | `keyspan blocked` showed a MSG_EXCEPT receiver as waiting for the type that it refuses |
| [call-backlog-expels](bugs/call-backlog-expels.md) | A backlog of costly calls got a healthy node expelled |
| [call-outruns-signal](bugs/call-outruns-signal.md) | A call on its way takes what was posted after its thread's signal |
| [cancel-loses-message](bugs/cancel-loses-message.md) | A cancelled thread loses the message that it was receiving |
| [capacity-after-restarts](bugs/capacity-after-restarts.md) | After a rolling restart, a segment that had fitted gave SIGBUS |
| [claimed-name-dead-for-ever](bugs/claimed-name-dead-for-ever.md) | A semaphore's name was refused for ever after its node restarted |
| [claimed-semaphore-seen-wrongly](bugs/claimed-semaphore-seen-wrongly.md) | A program without the shim was told that another node's semaphore did not exist |
| [clang-tsan-call-hangs](bugs/clang-tsan-call-hangs.md) | A threaded program with Clang's ThreadSanitizer hung in a call |
| [clang-tsan-dies](bugs/clang-tsan-dies.md) | A program with its own ThreadSanitizer died before main |
| [clear-pages-still-sigbus](bugs/clear-pages-still-sigbus.md) | Cleared pages went on giving SIGBUS for minutes |
| [closefrom-beside-shmat](bugs/closefrom-beside-shmat.md) | Closing every descriptor broke another thread's `shmat` |
| [council-name-tried-once](bugs/council-name-tried-once.md) | An agent never looked up a `council` name again |
| [counters-starve-each-other](bugs/counters-starve-each-other.md) | With several creators at a limit, `semget` blocked for seconds |
| [cpu-limit-kills-job](bugs/cpu-limit-kills-job.md) | ulimit -t killed a job whose processes were all far below it |
| [cpu-timer-gives-eintr](bugs/cpu-timer-gives-eintr.md) | A POSIX timer of processor time ended a lone thread's sleep |
| [crash-loses-stacked-shots](bugs/crash-loses-stacked-shots.md) | A crash in mid-update made other nodes' finished work unrecoverable |
| [crash-undo-order](bugs/crash-undo-order.md) | A crashed machine's undo came after that of a later exit |
| [crossed-transfers-hang](bugs/crossed-transfers-hang.md) | Static programs' direct transfers waited for each other's pages for ever |
| [crowd-taken-for-heavy](bugs/crowd-taken-for-heavy.md) | A crowded node got no aggregators |
| [cut-off-unlock](bugs/cut-off-unlock.md) | A cut-off node's unlock returned 0 |
| [data-file-marked-by-shell](bugs/data-file-marked-by-shell.md) | A shell made a daemon's data file its standard error |
| [dead-council-name-blocks-start](bugs/dead-council-name-blocks-start.md) | No agent could start once a dead council machine's name was gone |
| [dead-rack-no-undo](bugs/dead-rack-no-undo.md) | A dead rack's undo was never applied if it held most of the nodes |
| [dead-node-fails-three-copies-stop](bugs/dead-node-fails-three-copies-stop.md) | With three copies, an expelled node kept a stop from draining |
| [dead-voter-makes-stop-freeze](bugs/dead-voter-makes-stop-freeze.md) | With five voters, an old crash made a clean stop freeze the cluster |
| [dead-rack-stops-go-together](bugs/dead-rack-stops-go-together.md) | With one rack off, restarting two machines of the other lost pages |
| [dead-reader-blocks-healthy-sets](bugs/dead-reader-blocks-healthy-sets.md) | A process that was killed in a mere read held up its undo until a cut healed |
| [dead-receivers-stall-home](bugs/dead-receivers-stall-home.md) | Many dead receivers of one queue could stall its home |
| [dead-senders-signal-still-late](bugs/dead-senders-signal-still-late.md) | A signal can still arrive after a pipe has shown its sender's end |
| [dead-sleeper-blocks-healthy-sets](bugs/dead-sleeper-blocks-healthy-sets.md) | A killed receiver held up its node's other processes until a cut healed |
| [dead-writer-loses-page](bugs/dead-writer-loses-page.md) | A killed process's waiting store cost a saved page |
| [detach-then-send](bugs/detach-then-send.md) | A private run was unsaved after `shmdt` and a later `msgsnd` |
| [detached-worker-gets-hangup](bugs/detached-worker-gets-hangup.md) | A program that has left its launcher's group still gets that group's signals |
| [device-number-outlives-loss](bugs/device-number-outlives-loss.md) | A node kept a stopgap device number after a recovery |
| [differences-that-stay](bugs/differences-that-stay.md) | Six differences for which we found no safe fix |
| [direct-writes-stop-releases](bugs/direct-writes-stop-releases.md) | Direct writes that never paused held up a node's releases |
| [doctor-misjudges-kernels](bugs/doctor-misjudges-kernels.md) | `doctor` passed EL9's userfaultfd, and buried its verdict on Linux 6.1 |
| [doctor-misleads-users](bugs/doctor-misleads-users.md) | `doctor` gave a user false remedies |
| [doctor-skips-folders](bugs/doctor-skips-folders.md) | `doctor` found nothing wrong with a bad `run_dir` or `data_dir` |
| [double-sem-unlink](bugs/double-sem-unlink.md) | Two racing sem_unlink calls both succeeded |
| [drain-dead-node](bugs/drain-dead-node.md) | A drain of a dead node never ended |
| [drain-drops-hand-back](bugs/drain-drops-hand-back.md) | A node that was cut off during a drain left with its pages unsent |
| [drain-empty-name](bugs/drain-empty-name.md) | `keyspan drain ""` drained the local node |
| [drain-leaks-job-space](bugs/drain-leaks-job-space.md) | A job's space outlived a drain, and its rerun found the old objects |
| [drain-never-fails-on-stuck-save](bugs/drain-never-fails-on-stuck-save.md) | A drain whose last save could not finish neither ended nor failed |
| [drain-says-drained-after-crash](bugs/drain-says-drained-after-crash.md) | A drain took a crash for success |
| [drain-wrong-namesake](bugs/drain-wrong-namesake.md) | A drain stopped another machine of the same name |
| [dropped-rights-stay](bugs/dropped-rights-stay.md) | A process kept the rights that it had dropped |
| [dump-ignores-close](bugs/dump-ignores-close.md) | `keyspan dump` reported a truncated backup as whole |
| [dump-invents-lost-pages](bugs/dump-invents-lost-pages.md) | `keyspan dump` reported lost pages that were not lost |
| [dumping-receiver](bugs/dumping-receiver.md) | A crashed program's threads took messages while its core was written |
| [dup2-loses-file](bugs/dup2-loses-file.md) | dup2 beside another thread's call lost the descriptor |
| [early-orphan-never-learns](bugs/early-orphan-never-learns.md) | A program whose launcher ended before `keyspan run` started never learns of it |
| [early-tree-signal-lost](bugs/early-tree-signal-lost.md) | A signal for each process of a task that has only just started can be lost |
| [early-wrapper-passes-shim](bugs/early-wrapper-passes-shim.md) | A preloaded wrapper that is called very early passes the shim by |
| [eintr-without-handler](bugs/eintr-without-handler.md) | Calls gave EINTR in a program without handlers |
| [epilog-removes-running-job](bugs/epilog-removes-running-job.md) | One node's epilog removed the objects of tasks that still ran |
| [escorts-leak-timers](bugs/escorts-leak-timers.md) | Escorts leaked timers until their agent crashed |
| [exec-deadlock](bugs/exec-deadlock.md) | `exec` in a threaded program hung its agent for ever |
| [exec-killed-by-wake](bugs/exec-killed-by-wake.md) | Keyspan's wake signal killed a program that a second thread had just executed |
| [exit-many-attachments](bugs/exit-many-attachments.md) | Workers with many attachments got their node expelled |
| [exits-with-many-sets-expel](bugs/exits-with-many-sets-expel.md) | A job's normal end got its node expelled |
| [expelled-nodes-signal-lands](bugs/expelled-nodes-signal-lands.md) | A signal arrived long after its sender had been declared dead |
| [expulsion-reaches-caller-first](bugs/expulsion-reaches-caller-first.md) | A caller could hear of an expulsion before its home did |
| [failed-exec-unguards-other](bugs/failed-exec-unguards-other.md) | One thread's failed `exec` let the wake signal kill another's new program |
| [failed-remap-unmaps](bugs/failed-remap-unmaps.md) | A refused `SHM_REMAP` unmapped what was there |
| [false-enospc](bugs/false-enospc.md) | ENOSPC came below the limit while others created and removed |
| [fault-tests-missed-a-release](bugs/fault-tests-missed-a-release.md) | No fault test saw a release that did not wait |
| [file-lock-refused-needlessly](bugs/file-lock-refused-needlessly.md) | Locks that guarded no segment were refused |
| [file-lock-splits](bugs/file-lock-splits.md) | A lock in or on a local file was silently one for each machine |
| [first-inline-call-eintr](bugs/first-inline-call-eintr.md) | A dynamic program's first inline system call can give EINTR |
| [flag-passes-private-buffer](bugs/flag-passes-private-buffer.md) | A flag in a hot page was seen before the private buffer that it announced |
| [flock-misses-alarm](bugs/flock-misses-alarm.md) | An alarm did not end the wait for a file lock |
| [force-council-does-nothing](bugs/force-council-does-nothing.md) | `force-council` silently failed if half of the other nodes had died with the voters |
| [force-council-false-success](bugs/force-council-false-success.md) | `force-council` reported a leader, though none formed |
| [force-council-forks-map](bugs/force-council-forks-map.md) | `force-council` on a leader that had been cut off aborted its agent, and lost last copies |
| [force-council-former-voter](bugs/force-council-former-voter.md) | Beside former voters, `force-council` did nothing or made two councils |
| [force-council-needs-a-voter](bugs/force-council-needs-a-voter.md) | `force-council` did nothing once every voter was gone |
| [force-council-wipes-cluster](bugs/force-council-wipes-cluster.md) | A council log from before a restart made a recovery throw out a living cluster |
| [force-council-word-splits](bugs/force-council-word-splits.md) | `force-council` beside a cut-off former voter split the cluster |
| [forked-child-loses-pages](bugs/forked-child-loses-pages.md) | A forked child's memory was booked to another process |
| [free-mutex-caught-held](bugs/free-mutex-caught-held.md) | The watch for busy locks slowed down healthy ones |
| [freeze-cuts-batches](bugs/freeze-cuts-batches.md) | A freeze ended a wait for several events or messages early |
| [freeze-cuts-segment-transfer](bugs/freeze-cuts-segment-transfer.md) | After a freeze, a transfer on a segment returned short, and an expulsion leaked a descriptor |
| [freeze-cuts-traced-write](bugs/freeze-cuts-traced-write.md) | A freeze or an ignored signal ended a static program's `write` short |
| [freeze-cuts-write](bugs/freeze-cuts-write.md) | A freeze ended a blocked `write` or `recv` short |
| [freeze-drops-counted-sleeper](bugs/freeze-drops-counted-sleeper.md) | After an agent's stall, a counted sleeper missed its zero |
| [freeze-restarts-time-out](bugs/freeze-restarts-time-out.md) | A freeze started a wait's time-out again |
| [frozen-receiver](bugs/frozen-receiver.md) | A suspended job's sleepers took messages and locks |
| [ftok-errno-514](bugs/ftok-errno-514.md) | ftok failed with errno 514 |
| [full-mask-delays-signals](bugs/full-mask-delays-signals.md) | A waiting thread got each signal half a second late |
| [full-mask-still-delays](bugs/full-mask-still-delays.md) | A waiting thread's signals are late beside a busy first thread that blocks them all |
| [full-queue-eased](bugs/full-queue-eased.md) | A fault scenario was eased when a fix slowed a full queue |
| [full-run-loses-hand-back](bugs/full-run-loses-hand-back.md) | A node whose `run_dir` was full lost the pages that it came back to hand over |
| [futex-view-takes-address](bugs/futex-view-takes-address.md) | The shim's brief mappings took addresses that the program had freed |
| [futex-wait-loses-page](bugs/futex-wait-loses-page.md) | A node that only waited on a futex took the page with it |
| [futex-wait-misses-signal](bugs/futex-wait-misses-signal.md) | A futex wait slept on after a handler that should have ended it |
| [futex-wait-sees-zeros](bugs/futex-wait-sees-zeros.md) | A futex wait for 0 slept on a word that was not 0 |
| [futex-wait-takes-others-eintr](bugs/futex-wait-takes-others-eintr.md) | A futex wait gave EINTR for a signal that another thread handled |
| [futex-wakes-expel](bugs/futex-wakes-expel.md) | A burst of futex wakes got another node expelled |
| [get-never-refused](bugs/get-never-refused.md) | A creation over the limit was neither granted nor refused |
| [getppid-diverts-signals](bugs/getppid-diverts-signals.md) | A thread that polled `getppid` lost its signals to other threads |
| [given-up-write-loses-page](bugs/given-up-write-loses-page.md) | A fault test forgot the writes that its own alarm breaks off |
| [private-run-under-a-lock](bugs/private-run-under-a-lock.md) | A fault test forgot that a lock's pages can be a private run, and two rules made them one too soon |
| [gprof-gives-eintr](bugs/gprof-gives-eintr.md) | A profiled program's `semop` gave EINTR |
| [group-signal-lost-at-start](bugs/group-signal-lost-at-start.md) | A signal for the process group was lost while keyspan run started |
| [handler-runs-inside-call](bugs/handler-runs-inside-call.md) | A handler ran inside a call, which then never returned |
| [handshakes-stall-a-crowd](bugs/handshakes-stall-a-crowd.md) | A full queue fell behind while its callers' connections opened |
| [heads-stay-beside-a-hog](bugs/heads-stay-beside-a-hog.md) | No head moved to a node on which a user was stopped for memory |
| [heard-call-misses-latecomer](bugs/heard-call-misses-latecomer.md) | A count or a value showed a process that had died |
| [held-call-follows-claim](bugs/held-call-follows-claim.md) | A slow agent carried out the call of a thread that a debugger held |
| [held-handler-sends-ticks-elsewhere](bugs/held-handler-sends-ticks-elsewhere.md) | A waiting handler sent its timer's ticks to other threads |
| [hidepid-refuses-reply](bugs/hidepid-refuses-reply.md) | Under hidepid, a reply to another node's signal gave EPERM |
| [hook-jump-kills-threads](bugs/hook-jump-kills-threads.md) | Loading UCX killed a thread that was in `free` |
| [hop-counts-flake](bugs/hop-counts-flake.md) | Three scenarios that count hops failed for a few seeds in a thousand |
| [padding-stops-agent](bugs/padding-stops-agent.md) | Clang's build of the agent stopped on Linux 6.18, for padding that was not zero |
| [archives-lose-their-index](bugs/archives-lose-their-index.md) | `make` failed to link on some machines that also have LLVM 14 |
| [first-attach-ended-once](bugs/first-attach-ended-once.md) | The kernel can report the agent's hang-up ahead of its answer |
| [quick-ticks-pile-up](bugs/quick-ticks-pile-up.md) | Quick ticks piled up on the stack of a handler that waited |
| [late-tracer-doubles-one-shot](bugs/late-tracer-doubles-one-shot.md) | A late tracer let two threads take ticks for one one-shot handler |
| [first-write-meets-next-tick](bugs/first-write-meets-next-tick.md) | A one-shot handler's first write waited for the agent, and met the next tick |
| [one-shot-guard-sends-tick-elsewhere](bugs/one-shot-guard-sends-tick-elsewhere.md) | A one-shot guard's last waits sent a tick to another thread |
| [chance-failures-handlers](bugs/chance-failures-handlers.md) | Chance failures in the proofs, conformance, differential, known and unit tests |
| [group-signal-outruns-witness](bugs/group-signal-outruns-witness.md) | A signal for a worker's new group could miss its children |
| [late-proofs-cost-misses](bugs/late-proofs-cost-misses.md) | Putting off proofs in critical sections put a program over its count |
| [head-moves-needed-speed](bugs/head-moves-needed-speed.md) | A fault test's heads moved only on a quick machine |
| [cgroup-counts-reaped-process](bugs/cgroup-counts-reaped-process.md) | A unit test took a cgroup for empty once its process was reaped |
| [lap-of-pids-neared-its-limit](bugs/lap-of-pids-neared-its-limit.md) | A test that forks through all the pids came near its time limit |
| [signal-tests-raced-thread-starts](bugs/signal-tests-raced-thread-starts.md) | Two tests of signals on a hot page failed now and then, on the bare kernel too |
| [hot-page-holds-sigterm](bugs/hot-page-holds-sigterm.md) | SIGTERM did not end a process at a hot page whose shard was cut off |
| [hot-page-misses-outside-write](bugs/hot-page-misses-outside-write.md) | A thread at a hot page missed a write to its own memory |
| [huge-page-hides-transfer](bugs/huge-page-hides-transfer.md) | A transfer into a huge page could go unseen |
| [hung-agent-never-ends](bugs/hung-agent-never-ends.md) | An agent that hung stayed so for ever |
| [hung-disk-stop-never-ends](bugs/hung-disk-stop-never-ends.md) | An agent whose disk hung never ended |
| [hung-disk-then-crash](bugs/hung-disk-then-crash.md) | One voter's hung disk and another's crash froze the cluster |
| [id-comes-back](bugs/id-comes-back.md) | A removed id named a new object after 8,192 creations |
| [idle-client-blocks-metrics](bugs/idle-client-blocks-metrics.md) | One idle connection held up the metrics for 30 s |
| [ignored-signal](bugs/ignored-signal.md) | At a hot page, an ignored signal interrupted another thread |
| [info-call-freezes-all-keys](bugs/info-call-freezes-all-keys.md) | A status call that met a cut stopped every creation and removal |
| [inline-calls-keep-eintr](bugs/inline-calls-keep-eintr.md) | A dynamic program's inline calls gave EINTR again and again |
| [ipcrm-splits-named-lock](bugs/ipcrm-splits-named-lock.md) | ipcrm -a unlinked named semaphores |
| [ipcs-bars-shmat](bugs/ipcs-bars-shmat.md) | One ipcs stopped every shmat of a segment whose processes kept forking |
| [jump-loses-large-message](bugs/jump-loses-large-message.md) | A handler that jumps out of `msgrcv` loses a large message |
| [just-frozen-takes-message](bugs/just-frozen-takes-message.md) | A thread that had only just been frozen took a message |
| [key-owned-by-user](bugs/key-owned-by-user.md) | The agent accepted a cluster key that an ordinary user owned |
| [kill-eagain](bugs/kill-eagain.md) | kill gave EAGAIN while the target's node lost its programs |
| [kill-hits-other-node](bugs/kill-hits-other-node.md) | A node that ran out of pids killed another node's processes |
| [kill-own-group-misses](bugs/kill-own-group-misses.md) | A job script's `kill -- -$$` missed its workers |
| [killed-receivers-stall-node](bugs/killed-receivers-stall-node.md) | A stream of killed receivers stalled their node's other calls |
| [killed-remove-is-torn](bugs/killed-remove-is-torn.md) | A process that is killed in `MADV_REMOVE` leaves some pages zeroed and some not |
| [killed-signaller-holds-its-node](bugs/killed-signaller-holds-its-node.md) | A process that dies inside `kill` holds up its locks until the target's node answers |
| [last-listed-stop-freezes](bugs/last-listed-stop-freezes.md) | After the last listed machine was restarted, the council waited for a forgotten one |
| [late-clear-pages](bugs/late-clear-pages.md) | A late `clear-pages` could clear a later loss |
| [late-control](bugs/late-control.md) | A creation, removal, setting or last pid took effect after its process's death was seen |
| [late-handler-meets-next-tick](bugs/late-handler-meets-next-tick.md) | A handler that had waited met its timer's next tick |
| [late-hot-write](bugs/late-hot-write.md) | A write to a hot page landed after its process's death was seen |
| [late-remove-wipes-pages](bugs/late-remove-wipes-pages.md) | A killed process's MADV_REMOVE wiped what the next holder of its lock wrote |
| [late-request](bugs/late-request.md) | A request that came after its segment's free aborted the agent |
| [late-semop](bugs/late-semop.md) | A semop or msgsnd took effect after its thread's death was seen |
| [late-shmat](bugs/late-shmat.md) | A stopped thread's shmat raised shm_nattch after the stop was seen |
| [late-space-removal](bugs/late-space-removal.md) | A read-only `space list` destroyed messages sent since a recovery |
| [late-stops-lose-shards](bugs/late-stops-lose-shards.md) | Stops that came after the council had ended lost shards |
| [late-call-never-made](bugs/late-call-never-made.md) | A process that maps over 1.5 GB could hang in a fault |
| [late-survey-never-ends](bugs/late-survey-never-ends.md) | A late survey of mappings was repeated for ever |
| [late-undo-op-serves-later-sleeper](bugs/late-undo-op-serves-later-sleeper.md) | A dead process's call got past the summons |
| [late-zero](bugs/late-zero.md) | A wait for zero saw a zero that was gone before it began |
| [leak-sanitizer-fails-at-times](bugs/leak-sanitizer-fails-at-times.md) | A program with Clang's AddressSanitizer failed now and then as it ended |
| [leak-sanitizer-fails-with-handler](bugs/leak-sanitizer-fails-with-handler.md) | A program with Clang's AddressSanitizer and a signal handler fails as it ends |
| [library-stat-passed-over](bugs/library-stat-passed-over.md) | A library's own `stat` was skipped if the library also used `stat64` |
| [limits-folders-stay](bugs/limits-folders-stay.md) | An expelled node keeps its key spaces' folders of limits |
| [listing-stalls-agent](bugs/listing-stalls-agent.md) | Listing many objects froze or expelled the node |
| [long-queue-cascade](bugs/long-queue-cascade.md) | Dropping a copy of a very long queue got the node suspected |
| [long-queue-expels](bugs/long-queue-expels.md) | A node behind a lossless queue of 400 ms was expelled |
| [lookups-miss-other-nodes](bugs/lookups-miss-other-nodes.md) | `pgrep`, `glob`, `tgkill` and pidfds took another node's process for dead |
| [lost-list-hides-segments](bugs/lost-list-hides-segments.md) | A long list of lost pages left whole segments out |
| [lost-page-stops-releases](bugs/lost-page-stops-releases.md) | A direct write that met a lost page held up a node's releases |
| [lost-wakeup](bugs/lost-wakeup.md) | A futex sleeper on another node was never woken |
| [map-patience-not-paced](bugs/map-patience-not-paced.md) | In a large cluster, a member that got no map was given up sooner than the manual says |
| [metric-counts-no-access](bugs/metric-counts-no-access.md) | `lost_page_faults_total` rose with no access |
| [mlockall-counts-views](bugs/mlockall-counts-views.md) | `mlockall` counts each writable attachment twice |
| [mount-test-flake](bugs/mount-test-flake.md) | A test of mounts failed when another test ended |
| [moved-process-unfenced](bugs/moved-process-unfenced.md) | A process that changed cgroup ran on after its undo was applied |
| [moved-while-frozen](bugs/moved-while-frozen.md) | A frozen program runs for an instant when it is moved to another cgroup (open) |
| [mpi-misses-free](bugs/mpi-misses-free.md) | MPI libraries did not hear that `free` had unmapped a buffer |
| [mpich-still-misses-free](bugs/mpich-still-misses-free.md) | A linked UCX still did not hear `free` |
| [munmap-runs-without-its-mmap](bugs/munmap-runs-without-its-mmap.md) | A library's own `munmap` ran, and its `mmap` did not |
| [mutex-test-needs-speed](bugs/mutex-test-needs-speed.md) | A test of a mutex in a hot page timed out on a busy host |
| [musl-name-refused-on-own-node](bugs/musl-name-refused-on-own-node.md) | Two musl processes of one node were refused their own semaphore |
| [musl-semaphore-splits](bugs/musl-semaphore-splits.md) | musl programs on three nodes each took one named semaphore |
| [named-semaphore-splits](bugs/named-semaphore-splits.md) | Dynamic programs without the shim each took one named semaphore |
| [narrow-path-flaps](bugs/narrow-path-flaps.md) | A path that dropped large packets was left and retaken for ever |
| [narrow-port-expels-healthy](bugs/narrow-port-expels-healthy.md) | The council's knock could not tell which node had the narrow port |
| [nattch-after-mprotect](bugs/nattch-after-mprotect.md) | shm_nattch forgets pieces that Linux keeps apart |
| [inexact-statistics](bugs/inexact-statistics.md) | Attempts at exact shm_nattch, shm_lpid and shm_rss |
| [late-crash-passes-end](bugs/late-crash-passes-end.md) | A crashed machine's undo went before an end that had been seen earlier |
| [parked-sleeper-loses-place](bugs/parked-sleeper-loses-place.md) | A sleeper lost its turn just after a signal that it ignored |
| [sanitizer-puts-off-one-shot](bugs/sanitizer-puts-off-one-shot.md) | ThreadSanitizer put off a handler that it never sees on Linux |
| [script-misses-listing](bugs/script-misses-listing.md) | Scripts could not open /proc/sysvipc |
| [nested-run-cannot-mount](bugs/nested-run-cannot-mount.md) | `keyspan run` failed under another `keyspan run` |
| [nested-run-kills-server](bugs/nested-run-kills-server.md) | Ending a nested run as it started killed earlier runs' programs |
| [new-advice](bugs/new-advice.md) | Newer advice removed nothing, or never returned |
| [new-node-looks-dead](bugs/new-node-looks-dead.md) | A node that was cut off for a moment said that a live process did not exist |
| [newer-preload-stops-run](bugs/newer-preload-stops-run.md) | `keyspan run` does not start beside a preloaded tool that needs a newer libstdc++ |
| [no-descriptors-kills](bugs/no-descriptors-kills.md) | An agent that was short of descriptors killed programs, and one short of tasks ended |
| [odd-settings-outlive-their-node](bugs/odd-settings-outlive-their-node.md) | One machine's wrong setting kept every node out, even after it was corrected |
| [old-spawn-skips-shell](bugs/old-spawn-skips-shell.md) | An old program's `posix_spawn` of a script without `#!` gave ENOEXEC |
| [old-stat-recurses](bugs/old-stat-recurses.md) | A library's old `stat` stub recursed until the stack ran out |
| [old-view-announces-sigbus](bugs/old-view-announces-sigbus.md) | `mlockall` printed a message about a SIGBUS that never came |
| [one-parent-for-all-jobs](bugs/one-parent-for-all-jobs.md) | Every job's first program had the same parent |
| [one-thread-keeps-a-mutex](bugs/one-thread-keeps-a-mutex.md) | A worker that retook a mutex at once kept it from other nodes |
| [orphan-never-learns](bugs/orphan-never-learns.md) | A first program never saw its launcher end |
| [outside-process-splits](bugs/outside-process-splits.md) | A process that started outside Keyspan got its machine's own objects, in silence |
| [own-death-signal-never-comes](bugs/own-death-signal-never-comes.md) | A first program's own `PR_SET_PDEATHSIG` does not fire when its launcher ends |
| [own-exit-late-call](bugs/own-exit-late-call.md) | A dead process's msgrcv took a message that was sent after its end |
| [own-group-signal-still-twice](bugs/own-group-signal-still-twice.md) | A program in a process group of its own gets a scheduler's signal twice |
| [partial-shutdown-loses-shards](bugs/partial-shutdown-loses-shards.md) | The start after a shutdown that missed nodes has lost shards |
| [passed-over-takes-higher-type](bugs/passed-over-takes-higher-type.md) | A receiver that had been passed over took a higher type than was queued |
| [patient-request-never-ends](bugs/patient-request-never-ends.md) | A guess at a write right stayed open for ever |
| [pid-1-not-listed](bugs/pid-1-not-listed.md) | `ps -p 1` found nothing |
| [pids-come-back-soon](bugs/pids-come-back-soon.md) | A dead process's pid came back at the very next fork |
| [pinned-read-only-attachment](bugs/pinned-read-only-attachment.md) | A process whose read-only attachment was pinned read old data |
| [posix-queues-not-the-machines](bugs/posix-queues-not-the-machines.md) | POSIX queues had neither their machine's limits nor its names |
| [private-enospc](bugs/private-enospc.md) | Objects without a key got ENOSPC far below the limit |
| [private-ids-run-out](bugs/private-ids-run-out.md) | Private sets and queues made in turn ran out at half the stated number |
| [private-mounts-collide](bugs/private-mounts-collide.md) | A test of `ftok` failed once on a machine with many mounts |
| [private-table-thrashes](bugs/private-table-thrashes.md) | Random stores to a private table stay at a round trip each |
| [privileged-programs-refused](bugs/privileged-programs-refused.md) | Privileged programs lost their real user and their capabilities |
| [proc-descriptor-stale](bugs/proc-descriptor-stale.md) | An open /proc/PID of another node said "alive" for ever |
| [profile-calls-reader-a-writer](bugs/profile-calls-reader-a-writer.md) | `keyspan profile` said that a reader updates a hot page |
| [prolog-lost-at-expulsion](bugs/prolog-lost-at-expulsion.md) | A prolog that began early in a cut left its job with no space |
| [prolog-misses-joining-node](bugs/prolog-misses-joining-node.md) | Slurm's prolog gave up on a node that was joining or frozen |
| [proof-stops-the-clock](bugs/proof-stops-the-clock.md) | A proof took the clock for a constant, and a crash lost released pages |
| [queue-outgrows-its-nodes](bugs/queue-outgrows-its-nodes.md) | A quota's room was not where, or when, a job needed it |
| [quota-reuse-hangs](bugs/quota-reuse-hangs.md) | A call over its quota hung instead of failing |
| [rack-return-sigbus](bugs/rack-return-sigbus.md) | A rack's return killed a job on the other rack with SIGBUS |
| [rack-stop-forgets-turn](bugs/rack-stop-forgets-turn.md) | Stopping the leader's rack still gave SIGBUS to a job on the other |
| [rack-stop-sigbus](bugs/rack-stop-sigbus.md) | Stopping one rack gave SIGBUS to a job on the other |
| [read-costs-memory](bugs/read-costs-memory.md) | Reading unwritten pages used up the owner's memory for good |
| [sparse-reader-crawls](bugs/sparse-reader-crawls.md) | A read-only scan of scattered pages nearly stops when its node is full |
| [read-only-readers-expel](bugs/read-only-readers-expel.md) | Idle read-only attachments got a healthy node expelled |
| [rebind-takes-deep-bound-call](bugs/rebind-takes-deep-bound-call.md) | The shim took a deeply bound plug-in's call from its own library |
| [reboot-all-when-full](bugs/reboot-all-when-full.md) | On a full cluster, one agent outlived a stop of all, and a reboot became a loss |
| [reboot-all-window](bugs/reboot-all-window.md) | A machine that returned as the last ones stopped turned a reboot into a loss of every shard |
| [reboot-reuses-ids](bugs/reboot-reuses-ids.md) | A reboot that a newcomer lived through gave out the old ids again |
| [recalls-starve-saves](bugs/recalls-starve-saves.md) | Beside many read-only attachments, recalls starved the save of a page |
| [refused-undo-charged](bugs/refused-undo-charged.md) | Refused SEM_UNDO calls used up the memory of the set's owner |
| [relay-seen-beside-mounts](bugs/relay-seen-beside-mounts.md) | A static program still took a signal's relay for its sender |
| [release-beside-pipe](bugs/release-beside-pipe.md) | A release went ahead without a page that the kernel held for I/O |
| [release-passes-slow-aio](bugs/release-passes-slow-aio.md) | A release passes a written page that stays pinned |
| [release-storm-expels](bugs/release-storm-expels.md) | Many releases at once got a node expelled |
| [released-pages](bugs/released-pages.md) | A crash lost pages that a program had finished and announced |
| [relief-misses-distant-node](bugs/relief-misses-distant-node.md) | A distant node kept its shards while all agents were a little late |
| [profile-blames-full-queue](bugs/profile-blames-full-queue.md) | A profile blamed slow sends on a full queue |
| [hung-file-server-stops-voter](bugs/hung-file-server-stops-voter.md) | A hung file server can stop a voter that joins (open) |
| [relief-moves-tests-shards](bugs/relief-moves-tests-shards.md) | Tests' brief cuts got their victim relieved |
| [remote-cmdline-has-no-end](bugs/remote-cmdline-has-no-end.md) | Seeking the end of another node's `cmdline` gave EINVAL |
| [remote-drain-waits](bugs/remote-drain-waits.md) | A drain from another node waited for ever on a stuck last save |
| [remote-exe-has-wrong-inode](bugs/remote-exe-has-wrong-inode.md) | Another node's /proc/PID/exe had a made-up inode |
| [remote-proc-offset-splits](bugs/remote-proc-offset-splits.md) | Commands did not share the offset of another node's /proc file |
| [removal-goes-round](bugs/removal-goes-round.md) | IPC_RMID went round between a summons and a hearing for ever |
| [remove-large-segments](bugs/remove-large-segments.md) | Removing many large segments hung the cluster |
| [removed-space-reopens](bugs/removed-space-reopens.md) | A removed space gave ENOENT and ENOSPC after `accept-loss` |
| [replaced-council-host-unknown](bugs/replaced-council-host-unknown.md) | Listed machines that were replaced at new addresses no longer counted as listed |
| [requeue-breaks-later-jobs](bugs/requeue-breaks-later-jobs.md) | Jobs that a requeued job submitted could not enter their space |
| [restart-all-loses-shards](bugs/restart-all-loses-shards.md) | Restarting every machine at once lost some shards and kept the rest |
| [restart-all-when-full](bugs/restart-all-when-full.md) | Restarting every machine at once lost nearly all shards, if the data did not fit on two |
| [resumed-sendfile-raises-sigpipe](bugs/resumed-sendfile-raises-sigpipe.md) | A resumed `sendfile` raised SIGPIPE, or lost its count |
| [resumed-transfer-eats-error](bugs/resumed-transfer-eats-error.md) | A resumed transfer swallowed its socket's error, and never timed out |
| [returned-rack-leaves-bytes-uneven](bugs/returned-rack-leaves-bytes-uneven.md) | After a rack had returned, the bytes stayed uneven, and new pages gave SIGBUS |
| [returning-rack-lopsided](bugs/returning-rack-lopsided.md) | The first machine of a returning rack kept three times its share |
| [rm-leaves-named-semaphore](bugs/rm-leaves-named-semaphore.md) | Removing a named semaphore's file left the semaphore |
| [rmid-gives-einval](bugs/rmid-gives-einval.md) | A sleeper that was signalled as its object was removed got EINVAL |
| [rt-signal-order-and-mask](bugs/rt-signal-order-and-mask.md) | A real-time signal that interrupted a call came last, or stayed blocked |
| [run-changes-credentials](bugs/run-changes-credentials.md) | keyspan run changed its caller's effective ids |
| [run-loses-ambient](bugs/run-loses-ambient.md) | `keyspan run` lost its caller's ambient capabilities |
| [run-loses-parent-death-signal](bugs/run-loses-parent-death-signal.md) | A user's program outlived the launcher that it had asked to die with |
| [run-needs-more-descriptors](bugs/run-needs-more-descriptors.md) | `keyspan run` needed one descriptor more than in 0.4.0 |
| [run-returns-unsaved](bugs/run-returns-unsaved.md) | `keyspan run` and `shmdt` returned with pages unsaved |
| [runner-first-signal-comes-twice](bugs/runner-first-signal-comes-twice.md) | A signal for `keyspan run`, and then for each of its processes, can arrive twice |
| [salloc-splits-job](bugs/salloc-splits-job.md) | Under salloc, a job's master and its workers were in different spaces |
| [same-key-enospc](bugs/same-key-enospc.md) | ENOSPC came at the 257th object of one shard |
| [scheduler-signal-comes-twice](bugs/scheduler-signal-comes-twice.md) | Each of Slurm's signals reached a program twice |
| [sem-open-errno-513](bugs/sem-open-errno-513.md) | `sem_open` failed with errno 513 when a signal was handled |
| [sem-open-few-descriptors](bugs/sem-open-few-descriptors.md) | Short of descriptors, sem_open made a second semaphore |
| [semaphore-file-is-dangling](bugs/semaphore-file-is-dangling.md) | `chmod` and `test -e` find no file for a named semaphore |
| [send-with-room-gets-eintr](bugs/send-with-room-gets-eintr.md) | A msgsnd that always had room gave EINTR |
| [sender-in-proc](bugs/sender-in-proc.md) | A process that signalled another node looked dead there |
| [sendfile-sigpipe-after-reset](bugs/sendfile-sigpipe-after-reset.md) | A resumed `sendfile` died of SIGPIPE after a TCP reset |
| [sendfile-sigpipe-at-thaw](bugs/sendfile-sigpipe-at-thaw.md) | A resumed `sendfile` died of SIGPIPE if its peer left as the node thawed |
| [setuid-enter-drops-setarch](bugs/setuid-enter-drops-setarch.md) | keyspan run turned address randomization back on |
| [sg-loses-the-shim](bugs/sg-loses-the-shim.md) | The programs that `sg` or `newgrp` started had no shim |
| [shim-takes-library-names](bugs/shim-takes-library-names.md) | The shim's new wrappers took names from a program's libraries |
| [shm-lock-walks-all-slots](bugs/shm-lock-walks-all-slots.md) | An ordinary user's `SHM_LOCK` is slow |
| [shmat-ignores-sigterm](bugs/shmat-ignores-sigterm.md) | SIGTERM did not end a shmat whose home was out of reach |
| [shmat-uses-first-threads-capabilities](bugs/shmat-uses-first-threads-capabilities.md) | `shmat` was judged by the first thread's capabilities |
| [sigcont-lost](bugs/sigcont-lost.md) | SIGTSTP and then SIGCONT left a sleeper stopped |
| [sigkill-misses-setuid-program](bugs/sigkill-misses-setuid-program.md) | kill -9 of keyspan run left a program that had changed its ids running |
| [six-hearings](bugs/six-hearings.md) | A busy segment's status could miss an exit |
| [skipped-pages-are-charged](bugs/skipped-pages-are-charged.md) | A writer of every other page pays for those that it skips |
| [sleeper-starves](bugs/sleeper-starves.md) | A sleeper on a mutex starved while another node had takers |
| [slow-exit](bugs/slow-exit.md) | A release went ahead unsaved while another process was slow to exit |
| [slow-fill](bugs/slow-fill.md) | A slowly filled buffer was taken for a private run |
| [slow-link-expels](bugs/slow-link-expels.md) | A node with a slow uplink was expelled as unreachable |
| [slow-path-not-relayed](bugs/slow-path-not-relayed.md) | A node on a slow path was expelled, not relayed, when TCP to one peer was blocked |
| [slow-tree-kill-comes-twice](bugs/slow-tree-kill-comes-twice.md) | A slow walk of the process tree signals the program twice |
| [slurm-scripts-misname-runs](bugs/slurm-scripts-misname-runs.md) | The Slurm scripts removed a running job's objects, and put tasks in the wrong space |
| [snapshots-at-a-busy-site](bugs/snapshots-at-a-busy-site.md) | Snapshots failed in ordinary use at a busy site |
| [space-list-hangs-when-full](bugs/space-list-hangs-when-full.md) | `keyspan space list` gave no answer while a repair found no room |
| [spared-process-repeats-store](bugs/spared-process-repeats-store.md) | A process that was given up for dead survived, and repeated its store |
| [spin-livelock](bugs/spin-livelock.md) | A spin lock never reached another node if its holder locked again at once |
| [spin-lock-out-of-order](bugs/spin-lock-out-of-order.md) | A spin lock behind a global pointer no longer passed in order |
| [spread-output](bugs/spread-output.md) | A spread worker's output came late, torn or not at all |
| [spread-limits-follow-memory](bugs/spread-limits-follow-memory.md) | Workers stayed at home beside machines with less memory |
| [spread-locks-and-copies](bugs/spread-locks-and-copies.md) | A spread worker's locks excluded nobody, and copied descriptors kept the weak rules |
| [spread-handler-breaks-pread](bugs/spread-handler-breaks-pread.md) | A spread worker with a shared log got EINTR from its own data file |
| [spread-close-unlocks-late](bugs/spread-close-unlocks-late.md) | A spread worker's `close` frees an `flock` late |
| [killed-worker-gave-a-reason](bugs/killed-worker-gave-a-reason.md) | A worker that was killed as it started said that it would stay |
| [stack-flag-fools-proof](bugs/stack-flag-fools-proof.md) | A stop flag on the stack was taken for a constant, so a crash lost pages that a loop never reached |
| [steered-loop-risks-pages](bugs/steered-loop-risks-pages.md) | A loop that another process cuts short leaves unwritten pages at risk |
| [summaries-trusted-too-much](bugs/summaries-trusted-too-much.md) | Summaries of loops assumed what legal C can break, and a crash lost released pages |
| [stale-after-accept-loss](bugs/stale-after-accept-loss.md) | A node that was behind with the map read old data after a recovery |
| [stale-call-follows-claim](bugs/stale-call-follows-claim.md) | A slow agent carried out a stopped thread's call |
| [stale-id-starves-creation](bugs/stale-id-starves-creation.md) | Calls on a removed id kept a creation from ever running |
| [static-file-lock-eintr](bugs/static-file-lock-eintr.md) | A static program's lock on a free file gives EINTR |
| [static-fork-hangs](bugs/static-fork-hangs.md) | A static program's child never ran |
| [static-getppid-turns-zero](bugs/static-getppid-turns-zero.md) | A static first program's `getppid` turned to 0 |
| [static-orphan-wrong-state](bugs/static-orphan-wrong-state.md) | A static child whose parent was killed as it forked lost its segments |
| [static-rm-leaves-semaphore](bugs/static-rm-leaves-semaphore.md) | A static program's removal of a named semaphore took only its link |
| [static-sandbox-unlink-killed](bugs/static-sandbox-unlink-killed.md) | A program's own seccomp filter killed it at an `unlink` in `/dev/shm` |
| [static-shm-unlink-waits](bugs/static-shm-unlink-waits.md) | A static program's `shm_unlink` of an absent name waited for the cluster |
| [static-wait-ignores-sigterm](bugs/static-wait-ignores-sigterm.md) | SIGTERM did not end a static program that waited outside a System V call |
| [stop-after-new-address](bugs/stop-after-new-address.md) | After a machine returned at a new address, its stop moved no shard |
| [stop-fails-post](bugs/stop-fails-post.md) | A stop made a semop that cannot sleep fail with EINTR |
| [stop-gives-up-on-large-shard](bugs/stop-gives-up-on-large-shard.md) | A stop called a shard that was being copied at full speed stuck |
| [stop-gives-up-saving](bugs/stop-gives-up-saving.md) | A stop abandoned its last save after 20 s, in silence |
| [stop-ignores-run-dir](bugs/stop-ignores-run-dir.md) | With `run_dir` set, a stop moved no shard |
| [stop-waits-for-ever](bugs/stop-waits-for-ever.md) | A stop waited for ever for a turn that the council could not give |
| [stops-give-up-together](bugs/stops-give-up-together.md) | Stops that waited behind a stuck drain gave up together |
| [stuck-probe](bugs/stuck-probe.md) | A finished result stayed unsaved beside a counter |
| [stuck-program-holds-node](bugs/stuck-program-holds-node.md) | One program on a hung disk kept its node out of the cluster |
| [suite-libraries-stop-run](bugs/suite-libraries-stop-run.md) | `keyspan run` did not start beside a suite's old libstdc++ |
| [suspects-end-sets-last-pid](bugs/suspects-end-sets-last-pid.md) | A suspected node's late end replaced a later caller's pid |
| [tail-of-remote-proc-torn](bugs/tail-of-remote-proc-torn.md) | `tail` printed a torn line of another node's /proc/PID/status |
| [task-hook-too-late](bugs/task-hook-too-late.md) | A batch task's libraries started outside Keyspan |
| [tcp-block-starves-map](bugs/tcp-block-starves-map.md) | One blocked connection kept a node on an old map for ever |
| [tcp-block-stops-council](bugs/tcp-block-stops-council.md) | One blocked connection and one crash stopped the council |
| [tcp-wall-never-expelled](bugs/tcp-wall-never-expelled.md) | A node whose TCP was blocked was never expelled while small calls went on |
| [tests-on-a-slow-host](bugs/tests-on-a-slow-host.md) | Four suites failed while the host took the cores away |
| [thawed-semop-sleeps-on](bugs/thawed-semop-sleeps-on.md) | A thawed semop went on sleeping, where Linux gives EINTR |
| [thread-exec-trips-sandbox](bugs/thread-exec-trips-sandbox.md) | A program's own seccomp filter killed it at a second thread's `exec` |
| [third-node-starves](bugs/third-node-starves.md) | A node got no turn at a lock that others kept busy |
| [threads-keep-a-mutex](bugs/threads-keep-a-mutex.md) | A process that took a lock again with no fault kept it from other nodes |
| [threads-keep-a-semaphore](bugs/threads-keep-a-semaphore.md) | A process's threads kept a POSIX semaphore from other nodes |
| [three-copies-one-crash](bugs/three-copies-one-crash.md) | With three copies on three nodes, one crash stopped every call |
| [time-out-needs-its-page](bugs/time-out-needs-its-page.md) | A timed lock died of SIGBUS when its holder's node had crashed |
| [static-wait-misses-signal](bugs/static-wait-misses-signal.md) | A static program's timed wait missed a signal that came in time |
| [timed-wait-misses-post](bugs/timed-wait-misses-post.md) | `sem_timedwait` timed out although another node had posted in time |
| [timed-wait-misses-signal](bugs/timed-wait-misses-signal.md) | `pthread_cond_timedwait` timed out although another node had signalled in time |
| [timer-starves-direct-write](bugs/timer-starves-direct-write.md) | A timer kept a direct write from starting |
| [torn-info](bugs/torn-info.md) | MSG_INFO gave a count that was never true (partly open) |
| [traced-timeout-never-ends](bugs/traced-timeout-never-ends.md) | A traced program's time-outs started again at each ignored signal |
| [trylock-starves](bugs/trylock-starves.md) | A try-lock never returned while others' time-outs went off |
| [tsan-dies-at-login](bugs/tsan-dies-at-login.md) | A batch task with ThreadSanitizer died before main |
| [tsan-program-dies-of-wake](bugs/tsan-program-dies-of-wake.md) | A ThreadSanitizer program that handled a signal was killed by the wake signal |
| [two-drains-hang](bugs/two-drains-hang.md) | Two drains at once left too few nodes, and both hung |
| [two-ends-order](bugs/two-ends-order.md) | Two ends on two nodes were applied in the wrong order |
| [two-execs-killed-by-wake](bugs/two-execs-killed-by-wake.md) | The wake signal killed a new program while the first thread was in an `exec` too |
| [two-losses-refuse-small-user](bugs/two-losses-refuse-small-user.md) | A full cluster refused users who had not filled it |
| [two-mremaps](bugs/two-mremaps.md) | Two threads that moved attachments made the agent forget one |
| [two-trials-never-elect](bugs/two-trials-never-elect.md) | Two trial machines in one council said for ever that it was electing a leader |
| [undo-repairs-starves-layout](bugs/undo-repairs-starves-layout.md) | One node that stalled now and then kept every copy in one rack, and hung every drain |
| [uneven-after-refusals](bugs/uneven-after-refusals.md) | After a short cut, a full cluster stayed full on some nodes and half empty on others |
| [unkillable](bugs/unkillable.md) | SIGKILL did not end a process at a hot page |
| [unlink-bad-pointer-crashes](bugs/unlink-bad-pointer-crashes.md) | `unlink` of an unreadable path crashed, where Linux gives EFAULT |
| [unlink-beats-creation](bugs/unlink-beats-creation.md) | A `sem_unlink` that races a creation can succeed and remove nothing |
| [unlock-not-saved](bugs/unlock-not-saved.md) | The unlock of a wait-for-zero lock returned with its pages unsaved |
| [unread-code-crashed-the-agent](bugs/unread-code-crashed-the-agent.md) | A late read of a thread's code crashed its agent |
| [unserved-drain-hangs](bugs/unserved-drain-hangs.md) | The drain of a node that could not start its warden never ended |
| [unshare-in-sandbox](bugs/unshare-in-sandbox.md) | A program's own seccomp filter killed it |
| [unversioned-access-misses](bugs/unversioned-access-misses.md) | A library that was linked without libc passed the shim by |
| [usage-status](bugs/usage-status.md) | `doctor` and `keyspand` ended with 109 on bad usage |
| [user-gets-userfaultfd](bugs/user-gets-userfaultfd.md) | Any user can get a privileged userfaultfd |
| [user-keeps-a-page](bugs/user-keeps-a-page.md) | Any user could get a node expelled, or keep a page |
| [user-misleads-agent](bugs/user-misleads-agent.md) | A user could put another's pid in shm_lpid |
| [user-sees-past-hidepid](bugs/user-sees-past-hidepid.md) | A node's /proc ignored hidepid |
| [user-stalls-agent](bugs/user-stalls-agent.md) | A user could stop an agent by passing it a file |
| [user-takes-all](bugs/user-takes-all.md) | One user could use up an agent's descriptors |
| [v1-frozen-takes-message](bugs/v1-frozen-takes-message.md) | A thread that cgroup v1 had frozen took messages and locks |
| [voter-in-wrong-rack](bugs/voter-in-wrong-rack.md) | A drained voter's seat went to a rack that already had one |
| [wake-kills-agent](bugs/wake-kills-agent.md) | A futex wake between incarnations crashed the agent |
| [wake-waits-for-lease](bugs/wake-waits-for-lease.md) | After a crash, `FUTEX_WAKE` waited for the lease |
| [wake-wide-sleepers](bugs/wake-wide-sleepers.md) | One post to thousands of wide semops hung an agent |
| [walled-newcomer](bugs/walled-newcomer.md) | A machine that joined with its TCP blocked stalled every job, again and again |
| [walled-node-gets-shards](bugs/walled-node-gets-shards.md) | A node whose TCP was blocked was expelled, and then given shards again |
| [walled-node-keeps-old-map](bugs/walled-node-keeps-old-map.md) | A node that no connection reached kept its lease on an old map |
| [warden-death-shows-ends-early](bugs/warden-death-shows-ends-early.md) | After a warden's death, `keyspan run` returned before its programs' undo |
| [warden-stopped-while-frozen](bugs/warden-stopped-while-frozen.md) | A warden that was stopped during a freeze left its programs frozen for ever |
| [warning-in-data-file](bugs/warning-in-data-file.md) | A warning overwrote a daemon's data file |
| [weak-timedlock-finds-shim](bugs/weak-timedlock-finds-shim.md) | A program without libpthread found the shim's `pthread_mutex_timedlock` |
| [wide-read-of-proc-crashes](bugs/wide-read-of-proc-crashes.md) | `fgetws` on /proc/PID/status crashed |
| [wide-undo-hangs-cluster](bugs/wide-undo-hangs-cluster.md) | Wide `SEM_UNDO` calls beside other holders stalled the agents |
| [worker-steals-mains-signal](bugs/worker-steals-mains-signal.md) | A thread in a System V call takes a signal that is due in the first thread |
| [written-segments-leak](bugs/written-segments-leak.md) | An agent grew with every segment that a living thread had written |
| [zeros-after-kill](bugs/zeros-after-kill.md) | Programs read zeros when the agent, the warden and the anchor were killed together |
| [failed-read-risks-pages](bugs/failed-read-risks-pages.md) | A read that ends early leaves its node the right to write the rest |
| [exit-waits-for-file-server](bugs/exit-waits-for-file-server.md) | An exit waited for a FUSE server whose own exit waited behind it |
| [assured-message-changes](bugs/assured-message-changes.md) | One message arrived twice, and another never |
| [backlog-misses-post](bugs/backlog-misses-post.md) | A call that was shown asleep missed a post |
| [blocked-tcp-loses-messages](bugs/blocked-tcp-loses-messages.md) | Blocked TCP lost large messages |
| [blocked-tcp-loses-inbox-message](bugs/blocked-tcp-loses-inbox-message.md) | Receives into segments lost messages on a node with no TCP |
| [neighbours-crash-loses-message](bugs/neighbours-crash-loses-message.md) | Another node's crash lost a healthy receiver's message |
| [bounced-readv-risks-pages](bugs/bounced-readv-risks-pages.md) | A read that gave nothing put its buffers at risk |
| [byte-flag-spoils-proof](bugs/byte-flag-spoils-proof.md) | A proof took the first lap's flag for every lap's |
| [cancelled-drain-returns](bugs/cancelled-drain-returns.md) | A drain came back after another node had called it off |
| [deaf-node-loses-messages](bugs/deaf-node-loses-messages.md) | A node that could send but not receive emptied a queue |
| [end-seen-before-its-wake](bugs/end-seen-before-its-wake.md) | An end was seen before its undo had served a counted sleeper |
| [errno-spoils-proof](bugs/errno-spoils-proof.md) | A proof did not know that libm had set errno |
| [failed-semop-changes-undo](bugs/failed-semop-changes-undo.md) | A failed `semop` erased an adjustment |
| [fatal-alarm-takes-message](bugs/fatal-alarm-takes-message.md) | A receiver that its alarm had killed took a later message |
| [firm-take-passes-twice](bugs/firm-take-passes-twice.md) | One post let two takes return |
| [forced-council-seats-nobody](bugs/forced-council-seats-nobody.md) | A council forced from a blank log could not seat former voters |
| [forced-start-ignores-shutdown](bugs/forced-start-ignores-shutdown.md) | A forced start resumed a cluster that had been shut down |
| [old-logs-abort-substitutes](bugs/old-logs-abort-substitutes.md) | Former voters aborted after a recovery from old logs |
| [removal-lengthens-calls](bugs/removal-lengthens-calls.md) | After EIDRM, a signalled call took a much later message |
| [restarted-scan-spoils-proof](bugs/restarted-scan-spoils-proof.md) | A proof took an endless wait for a counted loop |
| [reverted-take-keeps-old-pid](bugs/reverted-take-keeps-old-pid.md) | GETPID forgot a holder whose node was expelled |
| [sibling-takes-alarm](bugs/sibling-takes-alarm.md) | A sibling took the alarm, and the sleeper slept on |
| [signal-cuts-proof](bugs/signal-cuts-proof.md) | A handler jumped out of a loop whose pages were already at risk |
| [signal-undoes-post](bugs/signal-undoes-post.md) | A signal took back a post that had returned |
| [sigterm-skips-its-turn](bugs/sigterm-skips-its-turn.md) | A signalled agent gave up before its turn, and took its vote with it |
| [stale-preview-hangs-set](bugs/stale-preview-hangs-set.md) | A stale preview hung a set |
| [stop-ignores-waiting-node](bugs/stop-ignores-waiting-node.md) | A stop ended every object while another agent waited to join |
| [swapped-warden-misses-fence](bugs/swapped-warden-misses-fence.md) | A warden that waited for swap let its programs outlive their lease |
| [spread-imitated-its-files](bugs/spread-imitated-its-files.md) | A spread worker's pipes and files were imitations, which lost data in silence |
- [Root restored a user's forgery through a link](bugs/restore-trusts-users-link.md)
- [A saving shutdown kept a removed space in place of its namesake](bugs/save-keeps-old-namesake.md)
- [A saving shutdown left out a new space](bugs/save-misses-new-space.md)
- [A saving shutdown lost or repeated messages](bugs/save-misses-woken-calls.md)
- [A saving shutdown succeeded after its holds had ended](bugs/save-outlives-its-hold.md)
- [A hung writer kept every job paused](bugs/save-waits-for-hung-writer.md)
- [A saving shutdown missed a semop that an undo had woken](bugs/shutdown-misses-semop.md)
- [A shutdown never told a suspected node](bugs/shutdown-skips-suspect.md)
- [A snapshot deleted other files](bugs/snapshot-deletes-other-files.md)
- [A snapshot filled another user's file](bugs/snapshot-fills-others-file.md)
- [A snapshot had older settings than objects](bugs/snapshot-has-old-settings.md)
- [A rename that wrongly failed destroyed both snapshots](bugs/snapshot-rename-error.md)
- [One malformed request ended an agent](bugs/snapshot-request-ends-agent.md)
- [A snapshot showed a worker's end without its last message](bugs/snapshot-undo-passes-hold.md)
- [Two snapshots in a folder without locks left none](bugs/snapshot-without-locks.md)
- [A node wrote where the asker could not](bugs/snapshot-writer-leaves-sandbox.md)
- [`snapshot --unlocked` hid a sleeper](bugs/unlocked-hides-sleeper.md)
- [A count refused calls within the quota](bugs/false-quota-enomem.md)
- [A full run folder showed limits of 0](bugs/full-run-folder-shows-no-limits.md)
- [Losing shard 0 reset the limits and caps](bugs/lost-directory-resets-settings.md)
- [A moved shard held a snapshot's copy twice](bugs/moved-copy-takes-quota.md)
- [Shards that followed their caller took a quota's room](bugs/steering-takes-quota.md)
- [A repacked extent left a snapshot's copy uncharged](bugs/packed-copy-takes-quota.md)
- [A refused change of settings bound running programs](bugs/refused-limit-applies.md)
- [A removed space's segments escaped the cap](bugs/removed-space-escapes-cap.md)
- [A requeued Slurm job was refused by its dead run's quota](bugs/rerun-refused-by-own-quota.md)
- [A look before a restore changed an ftok key](bugs/restore-keeps-new-ftok-key.md)
- [Root could restore a space into too small a quota](bugs/restore-over-quota.md)
- [A restore never began beside jobs at their quotas](bugs/restore-starves.md)
- [A removed id came straight back after a restore](bugs/restored-id-comes-back.md)
- [Dead processes' pids came straight back after a restore](bugs/restored-pids-come-back.md)
- [A snapshot waited for a node that had rejoined](bugs/snapshot-misses-rejoin.md)
- [A suspected node kept an old limit](bugs/suspect-keeps-old-limit.md)
| [three-copies-stop-freezes](bugs/three-copies-stop-freezes.md) | With three copies, a stop that left two nodes froze them |
| [time-out-spent-on-the-way](bugs/time-out-spent-on-the-way.md) | A save used up the time of `semtimedop` |
| [trial-log-founds-cluster](bugs/trial-log-founds-cluster.md) | The log of an old trial founded a second cluster |
| [workers-oom-stops-node](bugs/workers-oom-stops-node.md) | One spread worker's OOM kill stopped its node's agent |
- [A hung log turned one crash into two](bugs/hung-log-loses-shards.md)
- [A substitute voter exited after a whole restart](bugs/substitute-voter-exits.md)
- [A thread that was cancelled in a detour ran no destructor](bugs/cancel-skips-destructors.md)
- [A clean-up by pattern misses a dead machine's named semaphore](bugs/cleanup-misses-named-lock.md)
- [A child that a handler forked during a call could crash](bugs/handlers-child-crashes.md)
- [A jump out of msgrcv made a thread deaf to cancellation](bugs/jump-stops-cancel.md)
- [A key file that only the master's machine has splits a job](bugs/key-file-only-on-master.md)
- [A killed poster left a waiter asleep](bugs/killed-poster-strands-waiter.md)
- [A libc that was far from the shim kept its own waits](bugs/large-library-loses-page.md)
- [musl's sleepers kept the right to write](bugs/musl-wait-loses-page.md)
- [A named semaphore had a segment's rights, not a file's](bugs/named-semaphore-ignores-file-rights.md)
- [A thread in another pid namespace could hang its namesake's fault](bugs/namesake-hangs-others-fault.md)
- [`ftok` on NFS gave the key of a file that had been replaced](bugs/nfs-ftok-is-stale.md)
- [A sleeper that lost the race for a post put its page at risk](bugs/other-waiters-post-loses-page.md)
- [A program that mounted its own `/proc` saw no objects](bugs/own-proc-lists-nothing.md)
- [A node's own segment counted as another's](bugs/own-segment-looks-foreign.md)
- [Without `/proc`, two jobs' relative paths gave one key](bugs/relative-ftok-without-proc.md)
- [A second `shmdt` could unmap a named semaphore](bugs/second-shmdt-unmaps-semaphore.md)
- [A child's `sem_open` could hang on the loader's lock](bugs/sem-open-hangs-after-fork.md)
- [A timer whose handler made a call starved a store](bugs/ticks-starve-write.md)
- [A handler made libc write the lock on which it slept](bugs/timed-wait-loses-page.md)
- [An unlock sent the first thread's signal to another](bugs/unlock-redirects-signal.md)
- [A shard finished a restartable sequence](bugs/visit-commits-rseq.md)
- [A shard made stores that a protection key forbade](bugs/visit-ignores-protection-key.md)
- [An early load passed a sibling's membarrier](bugs/visit-passes-membarrier.md)
- [Direct reads defeat a snapshot](bugs/direct-reads-defeat-snapshot.md)
- [A snapshot lost a message on its way into a segment](bugs/save-splits-msgrcv.md)
- [A spread worker's signals, input and end each went their own way](bugs/spread-lost-its-order.md)
- [A spread worker was not quite the process that had been started](bugs/spread-was-another-process.md)
- [A claimed message's answer was stuck behind a large one](bugs/blocked-tcp-still-loses.md)
- [Timers in many receivers multiplied a queue's traffic](bugs/lapses-resend-texts.md)
- [A listener whose process had exited took a later message](bugs/sibling-exit-takes-message.md)
- [A program that had heard of a holder's death still found its lock taken](bugs/suspect-undo-unseen.md)
- [A move of a head doubled a time-out](bugs/time-out-starts-again.md)
- [A post passed a sleeper that had been shown asleep](bugs/unseen-sleeper-hides-post.md)
- [Three handlers that looked harmless ended a proven loop](bugs/handler-spoils-proof.md)
- [An agent grew with every lock that was used](bugs/agent-memory-grows.md)
- [Writing a matrix's column got its readers' node expelled](bugs/column-write-expels.md)
- [A freeze killed a node with 12,000 idle processes](bugs/crowd-outlasts-fence.md)
- [`ipcs` could spin for ever](bugs/crowded-ipcs-hangs.md)
- [A dump to /dev/null reported no lost pages](bugs/dump-to-null-hides-loss.md)
- [A firewall at one node got another expelled](bugs/firewall-expels-healthy-node.md)
- [A program's greeting could stall the agent](bugs/first-call-stalls-agent.md)
- [Many signals for groups got a node expelled](bugs/group-kills-expel.md)
- [A short stall held a hot page's users for seconds](bugs/hot-pages-stall-at-scale.md)
- [A program lost its terminal at `setpgid(0, 0)`](bugs/leader-loses-terminal.md)
- [A long table of mounts stalled the agent](bugs/mount-table-stalls-agent.md)
- [Thousands of new processes got a node expelled](bugs/new-processes-expel.md)
- [Without AES-NI the agent died with no message](bugs/no-aes-kills-agent.md)
- [Programs' page tables got an agent killed for memory](bugs/page-tables-kill-agent.md)
- [A profile took a sleep on a POSIX lock for work](bugs/profile-hides-lock-wait.md)
- [A user's FIFO held up root's profile](bugs/profile-waits-for-users-fifo.md)
- [`keyspan ps` left out a process whose first thread had ended](bugs/ps-omits-live-process.md)
- [The exit of 900 readers got their node expelled](bugs/readers-exit-expels.md)
- [A freeze killed a node with thousands of sleeping calls](bugs/sleepers-outlast-thaw.md)
- [One program's slow page stalled the agent](bugs/stalled-library-expels-node.md)
- [An alarm was lost while a call fetched its argument](bugs/alarm-lost-in-page-wait.md)
- [After `mlockall`, a held exit held its node's others](bugs/bare-exit-holds-others.md)
- [A static program's alarm was lost while its tracer was busy](bugs/busy-tracer-loses-alarm.md)
- [A child that shared its parent's memory was reaped before its pages were saved](bugs/clone-vm-exit-unsaved.md)
- [A server with many short threads got ENOMEM](bugs/ended-threads-give-enomem.md)
- [A child's result in an inherited private run was lost](bugs/lazy-child-exit-unsaved.md)
- [`shmdt` of a lazy segment showed before its pages were saved](bugs/lazy-detach-before-save.md)
- [Taking a lock forgot a write to a lazy segment](bugs/lazy-lock-forgets-write.md)
- [Three writes, far apart, made a private run](bugs/lazy-run-not-in-a-row.md)
- [`let-go` refused a process that was killed in a release](bugs/let-go-refuses-releaser.md)
- [A child in its own pid namespace detached before its pages were saved](bugs/nested-child-detaches-unsaved.md)
- [Turns that only read counted towards a private run](bugs/reads-make-private-run.md)
- [A robust mutex shows its owner's end early](bugs/robust-mutex-shows-end.md)
- [Root without `CAP_KILL` could signal anyone on another node](bugs/root-signals-without-cap-kill.md)
- [A worker that a threaded launcher started was killed in its call](bugs/second-exec-kills-worker.md)
- [A spread worker lost its job's strict saves](bugs/spread-loses-strict.md)
- [A spread worker stayed silent though it had written to its pipe](bugs/spread-write-stays-silent.md)
- [A job's `--saves strict` was dropped in silence](bugs/static-daemon-loses-strict.md)
- [`getpriority` took another node's process for dead](bugs/static-watchdog-finds-dead.md)
- [A stop lost a page that a hung read had pinned](bugs/stop-loses-pinned-page.md)
- [A threaded process showed its end before its saves and undo](bugs/threaded-end-shows-early.md)
- [A store into a silent process was left out of its writer's release](bugs/write-through-silent.md)
- [On Linux 6.12, an exit with SIGKILL pending is not held](bugs/killed-dump-is-not-held.md)
- [A niced exit holds its node's others](bugs/niced-exit-holds-others.md)
- [A stop ended the last copies while two restarted nodes were joining](bugs/lone-member-drops-copies.md)
- [A dead listener still took a later message, in two ways](bugs/old-turn-takes-message.md)
- [A receiver under a debugger held up every snapshot](bugs/debugger-blocks-snapshot.md)
- [`ftok` failed in a very deep folder](bugs/deep-folder-ftok-fails.md)
- [A killed receiver's message is in neither its queue nor its segment](bugs/killed-receiver-skips-segment.md)
- [Polling for a key file flooded stderr](bugs/missing-key-file-floods.md)
- [A restored segment became its first reader's](bugs/restored-segment-changes-maker.md)
- [A stray program was killed with no message](bugs/stray-dies-unexplained.md)
- [What claims and stricter proofs cost](measurements/cost-of-the-claims.md)
- [The whole suite: crashes, and what fills its agents' loops](measurements/suite-crashes-and-loop.md)
- [A spread worker that signalled its crashed master never ended](bugs/orphan-kill-deadlocks.md)
- [Senders to a full queue got ENOMEM in place of sleep](bugs/blocked-senders-get-enomem.md)
- [Programs were killed for page tables that they no longer had](bugs/detached-tables-kill.md)
- [On Linux 6.12 a dump ended at seven lost pages in a row](bugs/dump-stops-at-lost-pages.md)
- [A node that refuses new connections is expelled without hearing so](bugs/knock-cuts-council.md)
- [Checks that had been loosened, or had stopped reaching their subject](bugs/checks-made-strict-again.md)
- [A second look at the checks that changed after 0.6.0](bugs/second-look-at-eased-checks.md)
- [`io_submit` read the wrong bytes of a forwarded file, and was then refused](bugs/spread-aio-wrong-bytes.md)
- [A stand-in lost a SIGALRM for its worker](bugs/spread-alarm-is-swallowed.md)
- [`copy_file_range` failed on a forwarded file](bugs/spread-copy-range-refused.md)
- [A spread worker's failed `splice` lost its bytes](bugs/spread-failed-splice-takes.md)
- [Some of a spread worker's writes to a pipe returned before their bytes arrived](bugs/spread-pipe-comes-late.md)
- [`O_NONBLOCK` on a forwarded pipe was the worker's alone](bugs/spread-pipe-flags-not-shared.md)
- [A spread worker that wrote from a mapping of its input hung for ever](bugs/spread-mapped-input-deadlocks.md)
- [A leader whose TCP was blocked could not fail a crashed node over](bugs/udp-only-leader-stays.md)
- [Claimed messages' answers were stuck behind a large offer](bugs/mixed-burst-loses-messages.md)
- [A spread worker's death signal killed its children, or came wrongly](bugs/death-signal-differs.md)
- [A master's `setpgid(0, 0)` took the terminal from its earlier children](bugs/early-child-loses-terminal.md)
- [The ranks of every MPICH job had one parent](bugs/one-parent-for-mpich-jobs.md)
- [One unreaped orphan held up every `kill` for a crashed node's pids](bugs/orphan-holds-every-kill.md)
- [Another node's process had the wrong age](bugs/remote-start-time.md)
- [A worker that had given its lock back was not spread](bugs/spread-balanced-undo-stays.md)
- [A worker's monotonic clock jumped at a spread `exec`](bugs/spread-clock-jumps.md)
- [`ftok` of a forwarded file gave another key](bugs/spread-ftok-of-stdin-differs.md)
- [Input overtook a signal while a spread worker's own worker signalled it](bugs/spread-input-overtakes-signal.md)
- [A SIGKILL for a spread worker's old group ended it after `setsid`](bugs/spread-old-group-kills.md)
- [`ps -p` listed a spread worker twice on its own node](bugs/spread-ps-lists-twice.md)
- [A spread worker sees no sender in some signals from its own node](bugs/spread-signal-has-no-sender.md)
- [A nested worker's `kill(0)` missed the master](bugs/spread-nested-group-signal-stops.md)
- [An append to `/dev/stderr` gave a spread worker SIGXFSZ](bugs/spread-append-exceeds-limit.md)
- [A failed move killed the other programs of its new node](bugs/moved-children-share-a-cgroup.md)
- [SIGTSTP stopped a spread worker in an orphaned group for good](bugs/spread-tstp-stops-orphan.md)
- [A count of hops failed for one seed in 250](bugs/hop-count-met-a-slow-disk.md)
- [`pgrep -P` silently missed a spread worker's children](bugs/spread-children-unseen.md)
- [A spread `flock` under `--loose-files` held nothing](bugs/spread-loose-lock-ends.md)
- [A record lock on a forwarded file is not the worker's own](bugs/spread-record-locks-differ.md)
- [A worker ran the file that had replaced its program](bugs/spread-runs-replaced-program.md)
- [An agent whose stop failed did not end while its log hung](bugs/failing-agent-waits-for-log.md)
- [Stops wait for an agent that the council refuses](bugs/refused-agent-holds-stop.md)
- [A cluster that was stopped one by one needs the substitutes' logs](bugs/restart-needs-substitutes-logs.md)
- [An agent that had never joined ignored SIGTERM for 31 s](bugs/unjoined-stop-waits.md)
- [`space list` counted sleeping senders against the quota](bugs/list-charges-sleepers-to-quota.md)
- [A snapshot's second try waited for writers that had no gate](bugs/new-segments-defeat-snapshot.md)
- [A handler that ends its process leaves a loop's pages at risk](bugs/ended-loop-risks-pages.md)
- [The page of a store that a handler never returns to is at risk](bugs/jumped-store-risks-page.md)
- [An exit did not wait for a private run that was on its way](bugs/exit-passes-private-run.md)
- [A store to a hot page landed after a sibling's mprotect](bugs/hot-store-passes-mprotect.md)
- [Forgetting the only listed machine left it out of service](bugs/forgotten-only-voter-stays-out.md)
- [A minority answered calls for a whole lease](bugs/minority-answers-calls.md)
- [A named semaphore got the owner of a creator that had lost](bugs/named-semaphore-wrong-owner.md)
- [A program that started as its node joined met the old `msgmax`](bugs/new-node-has-old-limits.md)
- [One signal gave EINTR to two threads](bugs/one-signal-fails-all.md)
- [Calls that blocked during a failover woke in another order](bugs/sleepers-swap-at-move.md)
- [`GETNCNT` counted a stopped thread](bugs/stopped-sleeper-is-counted.md)
- [A brief stop after a thaw left a `semop` asleep](bugs/thaw-hides-brief-stop.md)
- [`timeout` ran a handler twice](bugs/timeout-signals-twice.md)
- [Appends from two nodes overwrote each other](bugs/spread-appends-overwrite.md)
- [A spread worker lost output after enlarging its pipe](bugs/spread-big-pipe-loses-output.md)
- [A spread worker's `close` hid a full disk](bugs/spread-close-loses-error.md)
- [A spread worker's write to a closed pipe succeeded](bugs/spread-closed-pipe-takes-write.md)
- [A spread daemon kept its job's standard error open](bugs/spread-daemon-keeps-stderr.md)
- [A spread worker that was called gone ran on](bugs/spread-dead-worker-runs-on.md)
- [A spread worker got no signal at its parent's death](bugs/spread-death-signal-never-comes.md)
- [The end of input overtook a signal](bugs/spread-eof-beats-signal.md)
- [A spread worker's named pipe ended for good](bugs/spread-fifo-ends-early.md)
- [A spread worker on a named pipe got no signals](bugs/spread-fifo-reader-ignores-kill.md)
- [A worker that was killed as it started still ran](bugs/spread-killed-worker-starts.md)
- [`killpg` missed members of a spread worker's group](bugs/spread-killpg-misses-group.md)
- [What a spread worker left behind missed its group's signals](bugs/spread-leftovers-miss-signals.md)
- [A worker's worker took input that it never read](bugs/spread-nested-takes-input.md)
- [Two spread workers lost updates to an NFS file](bugs/spread-nfs-loses-records.md)
- [A post reached a spread worker before earlier input](bugs/spread-post-outruns-input.md)
- [A worker that could not start on the other node hung its job](bugs/spread-refusal-deadlocks.md)
- [A spread worker's resumed `poll` never woke](bugs/spread-resumed-poll-hangs.md)
- [A script's log overwrote its worker's result](bugs/spread-sharing-missed.md)
- [A spread worker got a part of a record](bugs/spread-short-read.md)
- [A signal by name hit a spread worker's children](bugs/spread-signal-hits-children.md)
- [A spread worker's `splice` got no input](bugs/spread-splice-hangs.md)
- [A spread worker got a false end of file from its terminal](bugs/spread-terminal-false-eof.md)
- [A spread worker whose threads wrote at once was killed](bugs/spread-threads-writing-killed.md)
- [A spread script's step outlived `timeout`](bugs/spread-timeout-leaves-child.md)
- [A master that waited before it read hung](bugs/spread-wait-before-read-hangs.md)
- [A worker was spread into another folder with the same path](bugs/spread-wrong-folder.md)
- [A cut-off lock holder's write to NFS lands late](bugs/cut-holders-write-lands-late.md)
- [A virtual machine that was suspended with its clock reads stale pages](bugs/suspended-machine-reads-stale.md)
- [`keyspan ps` stalled a crowded node](bugs/ps-stalls-agent.md)
- [Machines get different keys for a local file](bugs/local-keys-differ.md)
- [The inode in `/proc/PID/maps` is not the segment's id](bugs/maps-inode-not-id.md)
- [Bugs that were only in the journal or the manual got a row and a test](bugs/older-bugs-get-tests.md)
- [`renice` took another node's process for dead](bugs/remote-pid-silent-misses.md)
- [A message dies with its receiver's machine](bugs/dead-receiver-takes-message.md)
- [A dead caller still took what came later, in five ways](bugs/killed-receiver-takes-message.md)
- [A cut started a time-out again](bugs/passed-over-restarts-time-out.md)
- [A sleeping `semop` took effect after its handler](bugs/semop-follows-its-handler.md)
- [Datagrams hid a blocked connection](bugs/doubled-calls-never-relay.md)
- [A voter without TCP cannot make up a majority](bugs/udp-only-voter-stops-council.md)
- [A copy from a read-only attachment to a writable one never ended](bugs/read-only-copy-never-ends.md)
- [A call waited for its own alarm](bugs/late-timer-eats-next-timer.md)
- [Putting a timer off lost another signal of its number](bugs/late-timer-swallows-signal.md)
- [A `close` waits for another thread's `shmat`](bugs/close-waits-for-shmat.md)
- [A thread in `ftok` takes the first thread's alarm](bugs/ftok-steals-alarm.md)
- [A sleeper that was once frozen is never passed over](bugs/thawed-sleeper-holds-post.md)
- [`timeout` still signals twice if the first thread blocks SIGTERM](bugs/timeout-twice-with-signal-thread.md)
- [A firewall test sometimes needed no new connection](bugs/firewall-test-needed-no-dial.md)
- [A stop ended a sleeper that a third call had shown to be served](bugs/stop-undoes-wake.md)
- [A snapshot or a restore on a cut-off node waited for ever](bugs/cut-off-snapshot-waits.md)
- [Machines got different keys for a very long path](bugs/long-path-keys-differ.md)
- [An owner cannot restore a snapshot that has a guest's object](bugs/snapshot-owner-cannot-restore.md)
- [A listing of `/proc` misses other nodes' processes](bugs/listings-miss-other-nodes.md)
- [`setpriority` of another node's process changed its relay](bugs/priority-hits-relay.md)
- [A large write ended a spread worker under `ulimit -v`](bugs/spread-big-write-kills-worker.md)
- [A forwarded file could not be mapped, and a forwarded terminal was none](bugs/spread-file-lacks-calls.md)
- [A spread `flock` on a shared folder held nothing](bugs/spread-folder-lock-ends.md)
- [Spread workers' lines were torn on a slow terminal](bugs/spread-terminal-tears-lines.md)
- [A spread worker uses its own machine's local files](bugs/spread-uses-own-files.md)
- [Claimed messages were lost when many nodes' TCP was blocked](bugs/blocked-rack-loses-messages.md)
- [Retired voters with old folders started a second cluster](bugs/old-voters-fork-cluster.md)
- [A running cluster waits when its voters return with copies](bugs/copied-log-freezes-running-cluster.md)
- [An agent begun with `--first-start` trusted copied logs](bugs/first-start-trusts-copies.md)
- [A link that dropped large packets lost claimed messages](bugs/small-mtu-loses-messages.md)
- [A node was expelled when one path lost TCP and then UDP](bugs/worsening-path-expels.md)
- [With `--fast-pipes`, a pipe fills early](bugs/fast-pipe-fills-early.md)
- [A dead spread worker's write overwrote the next lock holder's](bugs/spread-dead-holders-write-lands-late.md)
- [A dead reader in a spread worker took later input](bugs/spread-dead-reader-takes-input.md)
- [A spread worker got EMFILE below the limit that it had raised](bugs/spread-keeps-file-limit.md)
- [A spread worker's `splice` took a socket's error for its end](bugs/spread-splice-error-reads-as-end.md)
- [ftok can give other keys after a restart](bugs/keys-change-after-restart.md)
- [The test of jumping clocks read the wrong line of a log](bugs/clock-test-read-wrong-line.md)
- [A node without TCP never heard of its expulsion](bugs/expulsion-goes-unheard.md)
- [A saving shutdown on a hung disk paused every job, even once killed](bugs/hung-save-pauses-cluster.md)
- [A saving shutdown that was suspended kept every job paused](bugs/stopped-save-pauses-jobs.md)
- [A cluster refused its own snapshot's quotas](bugs/saved-quotas-do-not-restore.md)
- [Totals left out lost shards in silence](bugs/space-list-in-loss.md)
- [`SEM_INFO` and its like gave too low a count while a shard was lost](bugs/totals-omit-lost-shards.md)
- [A receiver took messages that it could not store](bugs/inbox-page-loses-messages.md)
- [An agent waited for a lock of the kernel until it was expelled](bugs/hooks-stall-the-agent.md)
- [Chance failures among the tests of memory, faults and counts](bugs/chance-failures-memory.md)
- [A process died of SIGBUS before it was told why](bugs/sigbus-outruns-its-line.md)
- [A sleeper that was offered a turn lost the lock, and took the page](bugs/chosen-loser-takes-right.md)
- [A sleeper that was stopped in a cut took a later message](bugs/stopped-sleeper-takes-later.md)
- [A slow fill waited for every page](bugs/slow-fill-loses-proof.md)
- [`ftok` found a file that had been removed](bugs/ftok-finds-removed-file.md)
- [A listing's link outlived its semaphore](bugs/listing-blocks-semaphore-name.md)
- [Calls that blocked during a move lost their order if a clock was wrong](bugs/move-reorders-sleepers.md)
- [A loop of `mprotect` kept another thread from its pages](bugs/sibling-mprotect-starves-thread.md)
- [A stopped sleeper slept on after its handler](bugs/stopped-sleeper-misses-signal.md)
- [A `semop` that is stopped just before a post starts again](bugs/stopped-semop-restarts.md)
- [A spread worker's mapping undid other processes' writes](bugs/spread-mapping-overwrites.md)
- [A new mapping of a forwarded file ended where the file once had](bugs/spread-new-mapping-has-old-size.md)
- [Large reads at a shared offset took pieces of different records](bugs/spread-large-reads-tear.md)
- [Many large transfers at once killed a spread worker](bugs/spread-parallel-io-kills-worker.md)
- [A 32-bit spread worker could not seek](bugs/spread-32-bit-cannot-seek.md)
- [A worker's worker overwrote lines of the job's log](bugs/spread-nested-append-overwrites.md)
- [After an append, a spread worker's offset is not at its record](bugs/spread-append-tells-wrong-offset.md)
- [A write succeeded after a spread worker had closed the pipe](bugs/spread-closed-input-takes-write.md)
- [A SIGKILL through a pidfd also killed a spread worker's children](bugs/spread-pidfd-kill-takes-children.md)
- [A spread worker that used EPOLLET missed its second request](bugs/spread-edge-trigger-hangs.md)
- [A spread worker's children outlived their runner and their job](bugs/spread-killed-runner-leaves-children.md)
- [A worker's worker did not recognise its own output](bugs/spread-nested-file-has-other-inode.md)
- [A spread worker's synced write stayed in memory](bugs/spread-synced-write-stays-dirty.md)
- [A spread worker that was stopped and then killed took later input](bugs/spread-stopped-worker-takes-input.md)
- [A spread worker's write to the other end of its input went nowhere](bugs/spread-pipe-other-end-loses-data.md)
- [A subreaper got status 0 for a spread worker's orphan](bugs/spread-subreaper-gets-false-status.md)
- [A node that heard only TCP lost a large message](bugs/blocked-udp-loses-messages.md)
- [A sibling that shared memory ended before its pages were saved](bugs/sharer-ends-early.md)
- [A handler that blocks left a loop's pages at risk](bugs/blocked-handler-risks-pages.md)
- [A receiver that waits for its page holds up its queue](bugs/lost-inbox-stalls-queue.md)
- [A large read into a partly bad buffer skipped input](bugs/spread-faulting-read-skips.md)
- [An append after a mapping exceeded a small file's size limit](bugs/spread-mapping-breaks-append.md)
- [A `dup2` in one thread made another's write fail](bugs/spread-dup2-fails-write.md)
- [A killed reader made others read the same input twice](bugs/spread-killed-reader-rewinds.md)
- [Repeated SIGCONTs starved a spread worker's writes](bugs/spread-sigcont-starves-writes.md)
- [A stopped spread worker keeps a segment's page](bugs/spread-stopped-reader-pins-page.md)
- [A `dup2` from a file to a pipe made other threads read zeros](bugs/spread-dup2-reads-zeros.md)
- [A `dup2` beside a `sendfile` deadlocked the runner](bugs/spread-sendfile-dup2-wedges-runner.md)
- [Tests of spreading that failed by chance before 0.8.0](bugs/chance-failures-spread.md)
- [Tests of the commands, guards and surroundings that failed by chance before 0.8.0](bugs/chance-failures-others.md)
- [A killed runner never ended while it read a mapped input](bugs/spread-killed-runner-never-ends.md)
- [A spread worker's read changes a segment after its stop](bugs/spread-stopped-reader-stores-late.md)
- [Two signals in turn starve a spread worker's writes](bugs/spread-two-signals-starve-writes.md)
- [A slow `sem_unlink` removed the link of the name's next semaphore](bugs/unlink-removes-successors-link.md)
- [The test of `getppid` and signals raced its own thread](bugs/getppid-test-raced-its-own-thread.md)
- [Tests that failed by chance before 0.7.0](bugs/tests-that-failed-by-chance.md)
- [Tests of calls that failed by chance before 0.8.0](bugs/chance-failures-calls.md)
- [A review of the fixes for chance failures before 0.8.0](bugs/chance-failures-review.md)
- [Tests looked for a chain that their cluster did not have](bugs/tests-sought-a-chain-that-was-not-there.md)
- [A child that shares memory overflowed a small stack](bugs/early-sibling-overflows-stack.md)
- [One job's rewritten pages took another's quota](bugs/neighbours-rewrites-take-quota.md)
- [An earlier job's layout cost a later job its quota](bugs/earlier-job-skews-quota.md)
- [A shutdown missed a node that could hear, but had never answered](bugs/shutdown-can-leave-agent.md)
- [Beside a dead voter, a drain gave up a vote that the council needed](bugs/drain-gives-up-needed-vote.md)
- [Two tests of stops looked for a state that lasts 20 ms](bugs/tests-miss-draining-state.md)
- [A saving shutdown whose disk hangs keeps every job paused](bugs/hung-disk-pauses-jobs.md)
- [A snapshot of a full cluster did not fit the same cluster](bugs/full-snapshot-does-not-restore.md)
- [A receive into a small buffer in a segment hung its queue](bugs/small-inbox-wedges-queue.md)
- [A drain left four voters, and two crashes froze them](bugs/early-leaver-leaves-four-seats.md)
- [Hundreds of receives into shared pages stalled for 10 s](bugs/crowded-inboxes-stall.md)
- [Two faults beside a hog refused a small job its undo](bugs/double-fault-refuses-undo.md)
- [One handler spun while another told, and a crash lost unwritten pages](bugs/two-handlers-risk-pages.md)
- [A `dup2` of a forwarded file failed another thread's `pread`](bugs/spread-dup2-gives-espipe.md)
- [A spread worker's `sendfile` failed after its first thread had ended](bugs/spread-leaderless-splice-fails.md)
- [A runner that was killed in a close never ended](bugs/spread-killed-closer-never-ends.md)
- [A handler that waited by recursion kept its proofs](bugs/recursing-handler-risks-pages.md)
- [`shmget` granted a segment far larger than the cluster](bugs/huge-segment-granted.md)
- [The install loop skipped its last machine](bugs/install-skips-last-machine.md)
- [Before Linux 6.12, the pager saw only first threads](bugs/old-kernel-misses-threads.md)
- [One write to `cgroup.kill` could miss a child](bugs/cgroup-kill-misses-child.md)
- [`keyspan up` put a line before the user's settings](bugs/up-edits-settings.md)
- [A restore kept a later store and undid earlier ones](bugs/restore-breaks-write-order.md)
- [A node that reported its programs gone was expelled before others knew to wait](bugs/reported-end-hides-undo.md)
- [A busy set served one take in each round trip](bugs/busy-set-takes-one-a-round-trip.md)
- [A signal took back a message that had been offered first](bugs/signal-takes-back-message.md)
- [A slip in `--spread` kept a whole job on one node](bugs/spread-name-misses-silently.md)
- [A file on NFS did not follow the semaphores](bugs/nfs-file-misses-handover.md)
