# Journal

One file for each design decision: the problem, what was tried, the numbers, and the wrong guesses. Figures here
are those of the day; the current ones are in [docs/performance.md](../docs/performance.md).

The first complete version is tagged `baseline`: commit 9f4b502f68d7e8c9f08e8486dcdb248189035f3e.

| Topic | Entries |
|---|---|
| Replication and the council | [sessions](sessions.md), [repair order](repair-order.md), [placement](placement.md), [failure detection](failure-detection.md), [council recovery](council-recovery.md), [transport](transport.md), [parcels](parcels.md), [funnels](funnels.md), [strain](strain.md), [stewards](stewards.md), [a thousand peers](a-thousand-peers.md), [missing paths](missing-paths.md), [quarrels](quarrels.md), [swapping voters](swapping-voters.md) |
| Calls | [handing over to sleepers](handing-over-to-sleepers.md), [ids and limits](ids-and-limits.md), [sleeping in a call](sleeping-in-a-call.md), [seeing a process end](seeing-a-process-end.md), [tracing static programs](tracing-static-programs.md), [ftok](ftok.md), [crowds](crowds.md), [ordering ends](ordering-ends.md), [inline calls](inline-calls.md), [hidden calls](hidden-calls.md), [device numbers](device-numbers.md), [segment statistics](segment-statistics.md) |
| Pages | [page directory](page-directory.md), [reading and writing ahead](reading-and-writing-ahead.md), [saving quiet pages](saving-quiet-pages.md), [saving before release](saving-before-release.md), [tiles under a lock](tiles-under-a-lock.md), [pages pinned for I/O](pages-pinned-for-io.md), [following address spaces](following-address-spaces.md), [protecting during fork](protecting-during-fork.md), [futexes across nodes](futexes-across-nodes.md), [bounding write-ahead](bounding-write-ahead.md), [freeing large segments](freeing-large-segments.md) |
| Hot pages | [pinning](pinning-hot-pages.md), [lodging](lodging-pinned-pages.md), [turns for bursts](turns-for-bursts.md), [under a lock](hot-pages-under-a-lock.md) |
| A node | [freeze and fence](freeze-and-fence.md), [pid ranges](pid-ranges.md), [entering a node](entering-a-node.md), [guarding the agent](guarding-the-agent.md), [ssh logins](ssh-logins.md), [packaging](packaging.md) |
| Speed | [benchmark method](benchmark-method.md), [polling and previews](polling-and-previews.md), [cost of a call](cost-of-a-call.md), [packets](packets.md), [waking cold cores](waking-cold-cores.md), [open storm](open-storm.md), [page bandwidth](page-bandwidth.md), [time to an image](time-to-an-image.md), [failover times](failover-times.md), [scale](scale.md) |
| Evidence | [imaging job](imaging-job.md), [judging against the kernel](judging-against-the-kernel.md), [simulator](simulator.md), [history checker](history-checker.md), [hunting unlisted differences](hunting-unlisted-differences.md), [final check](final-check.md) |
