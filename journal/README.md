# Journal

One file for each design decision: the problem, what was tried, the numbers, and the wrong guesses. Figures here
are those of the day; the current ones are in [docs/performance.md](../docs/performance.md).

The first complete version is tagged `baseline`: commit 9f4b502f68d7e8c9f08e8486dcdb248189035f3e.

| Topic | Entries |
|---|---|
| Replication | [sessions](sessions.md), [repair order](repair-order.md), [placement](placement.md), [moving large shards](moving-large-shards.md), [memory budget](memory-budget.md), [moving heads](moving-heads.md) |
| The council | [failure detection](failure-detection.md), [council recovery](council-recovery.md), [lease relays (stewards)](stewards.md), [link disputes (quarrels)](quarrels.md), [swapping voters](swapping-voters.md), [known limits under faults](known-limits-under-faults.md) |
| The network | [transport](transport.md), [parcels](parcels.md), [aggregators (funnels)](funnels.md), [strain](strain.md), [a thousand peers](a-thousand-peers.md), [missing paths](missing-paths.md), [doctor and narrow paths](doctor-and-narrow-paths.md) |
| Calls | [handing over to sleepers](handing-over-to-sleepers.md), [ids and limits](ids-and-limits.md), [creation allowances](creation-allowances.md), [key spaces](key-spaces.md), [sleeping in a call](sleeping-in-a-call.md), [crowds](crowds.md), [segment statistics](segment-statistics.md), [named semaphores](named-semaphores.md), [claims to the whole chain](claims-to-the-whole-chain.md), [unlock permits](unlock-permits.md), [barriers and long lines](barriers-and-long-lines.md), [last arrival to last wake](last-arrival-to-last-wake.md) |
| Processes | [seeing a process end](seeing-a-process-end.md), [ordering ends](ordering-ends.md), [overdue ends](overdue-ends.md), [state S](state-s.md), [thread ids](thread-ids.md), [other nodes in /proc](other-nodes-in-proc.md), [ending a job](ending-a-job.md) |
| Catching calls | [tracing static programs](tracing-static-programs.md), [inline calls](inline-calls.md), [hidden calls](hidden-calls.md), [old libcs](old-libcs.md), [ftok](ftok.md), [device numbers](device-numbers.md), [why each difference from Linux remains](why-each-difference.md) |
| Pages | [page directory](page-directory.md), [reading and writing ahead](reading-and-writing-ahead.md), [saving quiet pages](saving-quiet-pages.md), [saving before release](saving-before-release.md), [saving at exit](saving-at-exit.md), [tiles under a lock](tiles-under-a-lock.md), [bounding write ahead](bounding-write-ahead.md), [guesses and other nodes' data](guesses-and-other-nodes-data.md), [waiting for lost pages](waiting-for-lost-pages.md), [private runs](private-runs.md), [working sets](working-sets.md), [delegation](delegation.md), [proving a loop's writes](proving-a-loops-writes.md), [random reads](random-reads.md), [routes](routes.md), [buffers of a pool](buffers-of-a-pool.md) |
| The pager | [pages pinned for I/O](pages-pinned-for-io.md), [following address spaces](following-address-spaces.md), [protecting during fork](protecting-during-fork.md), [programs that keep their lock](programs-that-keep-their-lock.md), [futexes across nodes](futexes-across-nodes.md), [freeing large segments](freeing-large-segments.md), [hardware errors](hardware-errors.md) |
| Hot pages | [the rules of 0.3.0](hot-page-rules.md), [pinning](pinning-hot-pages.md), [lodging](lodging-pinned-pages.md), [turns for bursts](turns-for-bursts.md), [under a lock](hot-pages-under-a-lock.md), [critical sections at their pages](sections-at-their-pages.md), [progress for spinners and readers](progress-on-hot-pages.md) |
| A node | [freeze and fence](freeze-and-fence.md), [pid ranges](pid-ranges.md), [entering a node](entering-a-node.md), [guarding the agent](guarding-the-agent.md), [ssh logins](ssh-logins.md), [packaging](packaging.md), [profiling a job](profiling-a-job.md) |
| Speed | [benchmark method](benchmark-method.md), [polling and previews](polling-and-previews.md), [cost of a call](cost-of-a-call.md), [packets](packets.md), [waking cold cores](waking-cold-cores.md), [open storm](open-storm.md), [page bandwidth](page-bandwidth.md), [time to an image](time-to-an-image.md), [failover times](failover-times.md), [scale](scale.md), [150 machines at 0.4.0](150-machines-at-0.4.0.md), [1,000 machines](1000-machines-at-0.4.0.md), [150 again](150-machines-again.md), [the figures of 0.3.0](figures-of-0.3.0.md), [of 0.4.0](figures-of-0.4.0.md), [moving a page](moving-a-page.md), [misses and bulk](misses-and-bulk.md), [roofline of a call](roofline-of-a-call.md), [waking less](waking-less.md), [calls in round trips](calls-in-round-trips.md) |
| Evidence | [imaging job](imaging-job.md), [judging against the kernel](judging-against-the-kernel.md), [simulator](simulator.md), [history checker](history-checker.md), [hunting unlisted differences](hunting-unlisted-differences.md), [final check](final-check.md) |
