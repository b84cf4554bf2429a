# Six differences for which we found no safe fix

Each has a test that is expected to fail. These are arguments, except where a trial is named.

## one-parent-for-all-jobs
This was [later fixed](one-parent-for-all-jobs.md) for most launchers.
The tracer could give each outside parent an id, as it does process groups. But ranks that `mpirun` or `srun` starts have one parent on one machine, and a different daemon
on each machine of a cluster. A key from `getppid` joins them today, and such ids would silently part them. Nothing on a node says which launchers stand for one parent. Key spaces already keep jobs apart.

## local-files-give-other-keys
This one was [fixed later](../decisions/one-key-for-one-path.md), and the argument below was wrong.

`ftok` could go by a local file's path alone. Then per-machine services that each make a key from their own `/tmp` file would share objects, though 0.4.0 promises that they do not. A program's own
formula on `st_ino` would still differ, and no longer agree with `ftok`. Two machines' files are two files, and no rule serves both uses.

## listings-miss-other-nodes
The common tools [now warn](lookups-miss-other-nodes.md).
A full listing makes `pkill NAME` and `killall` in any node's clean-up script reach every machine, which no 0.4.0 site expects. Each `ps` would also fetch every process of the cluster, and wait for any node that is
down. That is a new feature with its own failures. A lookup by pid works.

## Group numbers coincide
Two outside groups on different machines get one number once in 500 million. A machine's index and a pid need 33 bits, and a positive `pid_t` has 31, so no formula is exact. A table on each node could hand out numbers from its pid range.
But the nodes of a local cluster share a machine, so one shell's group would get a number on each, and a key made from it would split every time. That trades a rare fault for a certain one, so it was not built. Chance gives it no test.

## Two jobs, same keys
Two jobs in the default space share objects, exactly as on Linux. Parting them, or warning, takes a test for "one job", and there is none: a master, its workers and a later monitor can come from different users, logins and machines, and are meant to meet.
Where a scheduler does define a job, its scripts give each one a space.

## hidden-wake
A seccomp filter sees only a call's number, arguments and address. Reporting every shared `FUTEX_WAKE` would include libc's, in every program, and would expose them to
[EINTR](inline-calls-keep-eintr.md). Finding the instruction first is impossible for code that is written through `/proc/self/mem`.

A trial stopped every program at every call from its first `shmat` on, which is the one way left to see such a wake and correct its count. The test passed. But a process has one tracer, so plain `perl` under `strace` ended at its `shmat` with status 125,
as any program with a segment would under a debugger. That breaks 0.4.0's documented use for a wake that needs both a hidden instruction and an unchanged word, so it was undone.

The pager could catch the wake's page fault, now that a sleeper's node [only reads the page](futex-wait-loses-page.md#a-lasting-view). Beside a sleeper on another node, 40 of 40 hidden wakes faulted. Just after a store to the same page, which is the usual order, 0 of 40 did.
A page table cannot allow that store and stop the wake, and the answer to a fault cannot correct the call's count. So no fix in the pager can be exact, and none was built.

libc's own wakes now pass the shim, so a filter could tell them from hidden ones in a process that has a segment. But the filter is set before the program starts, and one that is added at `shmat` can have no listener and would outlive `exec`.

## robust-mutex-stays-held
This is now refused where there is evidence. A list whose layout is neither glibc's nor musl's was registered on purpose, so it counts as a robust mutex: `shmat` or `set_robust_list`, whichever comes second, gives ENOTSUP
(`test_a_robust_list_of_another_kind_is_refused_beside_a_segment`). An unknown build of glibc is still only warned, for the reason below.

The kernel marks a dead owner's lock while the thread exits, when it no longer waits for a page. The tracer could walk the list at an exit stop, but would need the dying process to fetch the page for
it, and a crashed machine has no such stop. Refusing is no better: a libc may register a list for every thread, as glibc does, so programs that never make such a mutex would be refused. They get a warning.

A trial had the tracer mark the locks at an exit stop, with `process_vm_writev`. That worked after an exit and after SIGKILL. But on a node that was cut off, the killed process stayed in its stop until the cut healed, with the tracer blocked in that write.
After a crash the lock stayed held: the list that names it was in the dead machine's private memory, so no fix is possible there. The write is also no compare-and-swap, and can erase a waiter's bit. It was undone, since a SIGKILL that waits for the network is worse.

## inexact-statistics
Each part was [tried later](inexact-statistics.md), and two were mostly fixed.

`shm_rss` counts [pages that were granted ahead](../decisions/segment-statistics.md). Only a fault at each first touch could tell them apart, which is to give up reading and writing ahead.

For `shm_lpid`, the agent follows address spaces, and learns only that one has ended. Which of several processes left it last is decided inside the kernel's exit, which reports no order.
