# Holding a process in its exit

## Problem
On Linux a process's undo and detaches happen before anyone can see it end. Here the news could travel first, by a pipe, a lock or a socket.
So [two ends](../bugs/two-ends-order.md) could be applied in the wrong order, and an undo could announce pages that a crash then lost.

The rule now is that nobody sees a process end until its pages are saved, and then its undo and detaches are committed.

## Two holds
| Hold | Where the kernel waits | Needs | Holds others |
|---|---|---|---|
| the *exit word* | reading a word of the thread's robust list, on an unread FUSE page | the shim has armed a thread that still lives | no |
| the *gate* | writing the process's accounting record to a locked page of a FUSE file | nothing | every later exit on the node |

Both come before any file closes, so both are exact. A process waits at its word if it has one, and then passes the gate at once. A thread that [comes to the gate first](../bugs/exit-waits-for-file-server.md) waits there only until its siblings have had their chance.
The word is also read at an `exec`'s point of no return, which holds that until its detaches are committed.

Init and the anchor moved to the outer pid namespace, because a namespace's first process writes its own record before it kills the rest. The reaper took init's place inside.
A process inside must not share the agent's descriptors, or it would keep `/dev/fuse` open while it waits on it. So signal relays start from a thread with an empty table.
The agent used to translate thread ids by waiting for a process inside, which would now wait for the agent. A BPF program does that instead.

## What failed
The plan was the gate alone, with some way to set a long wait aside.

| Way | Result |
|---|---|
| Let the record go on to an enclosing namespace that has a file just for it, and then change that namespace's file | Built. The change takes effect before `acct` waits for the old file, as hoped. But it waits under a lock of the whole machine, so the second such exit hung, and agents of other clusters hung as they started. |
| After a time, let it go on to a descriptor's flush | Not built. In the probes a POSIX lock came free early in 7,000 ends of 7,000, and a pipe with a second writer in 3,358. `pidfd_getfd` on an exiting process gives ESRCH, so the agent cannot keep its files open. |
| A flush as the hold for `exec` | Not built. By our memory of the source it runs under the lock that opening `/proc/PID/pagemap` takes, so the agent could wait for itself. |

## When the agent fails
- **Dead:** init kills the programs, and keeps the descriptors until the lease and its margin have ended. Closing them lets every held thread go. If init is killed too, they go at once.
- **Hung:** its watchdog ends it after ten leases.
- **Stopped:** the warden sends it SIGCONT after ten leases, if a program is dying. Killing it was rejected, since it may have unsaved pages or a shard's last copy.

## What the hold made possible
- A held end is in nobody's way, so it stays out of the end barrier. A death in a call to a silent home no longer holds up its neighbours' calls.
- [Last detaches can wait](../bugs/torn-info.md) for a count of segments.
- The exit bell is gone, and with it the one real semaphore set, which any user could disturb.

One thing broke. `keyspan drain` waits without limit for programs, and so for one whose exit awaited a save that could not end. Such a wait now counts as saving, which has a limit.

## A pin of its own
A release waits for ever for a pinned page, and a driver's pin ends only when its owner's files close. So the first version made such a process unkillable. The kernel names no owner.
Later versions let it go after 2 s, which could show an end before its page was saved. That was `end-passes-pinned-page`.
No order is both exact and sure to end, since the save needs the files closed, and closed files show the end. So the exit now waits, with a message, and root makes the trade by `keyspan recover let-go`. It takes effect once every other save is confirmed.

Only the process goes. Its undo and detaches stay behind the save, as does the return of `keyspan run`, so no System V call announces the page.
Its sets are [told first](three-hops.md), and its key space's recounts wait. So a parent that reaps the pin's owner and then asks for a value or `shm_nattch` gets Linux's answer.

| Way | Result |
|---|---|
| Wait for ever | Built first. The pin's owner never ended. |
| After 2 s, skip the save and go on as usual | Built next. With the pin kept from outside, another node saw the lock free and `shm_nattch` at 0 while the page was unsaved. |
| After 2 s, let the process go, and keep its undo and detaches | Built, for a process with a device open or a page with a plain reference. A stalled NFS transfer looks the same, so the time-out was deleted. The rest stays. |
| Let it go only if every process of the node that maps the segment is leaving too | It spared the neighbours of a slow NFS transfer, but not its owner. It went with the time-out. |
| Also withhold answers for as long as the pin lasts | Added later. At first a question named no key space, so one job's pin would have stopped other jobs' calls, and answers resumed after 2 s. |
| Save a snapshot of the page | Not built. It would serve an old copy if the device wrote later. |
| Replace the page, and leave the device its frame | Not built. If the pin were another's, its writes would be lost silently and with no crash. |
| Wait until root stops the agent | Not built. It is the simplest, but one crashed GPU program would then cost every job on its node. |
| Wait until root lets that process go | Chosen. Nothing is ever lost unasked. The price is a person's attention, where Linux needs none. |

The first two versions of the test pinned nothing, because the pipe got a copy both through libc's own `vmsplice` and through an inline call in a loaded library. It now lends the page from outside Keyspan.

## Cost
A fork, exit and wait, on 3 local nodes and 4 cores of a machine at a load of 70, in two runs of 500. The runs also differ by the other changes since 0.5.0.

| µs | 0.5.0 | now |
|---|---|---|
| no segment | 696, 708 | 766, 908 |
| a segment attached | 1,918, 2,074 | 3,546, 4,070 |

A child with a segment asks for a slot as it starts, to get its word. So does a program whose process kept adjustments through `exec`, which a file in the run directory tells it.

## Tests
`tests/clients/test_exits.py`, `test_bystanders.py`, `test_a_killed_caller_of_a_stopped_agent_is_let_go`, and `test_a_dead_agents_programs_are_not_seen_to_end_before_its_lease`.

## What is left
- **own-pin-holds-exit.** A process that ends with a lasting pin of its own needs root, as [above](#a-pin-of-its-own). The tests pin with a pipe, and no real device was tried.
- **bare-exit-holds-others.** A process with no word waits at the gate. That is a static one that has made no call since its `exec`, any that has made none since a fork other than glibc's `fork`, one whose calling threads have all ended,
  and one that has just called `mlockall`, has its own seccomp filter, or has a robust list that is not glibc's.
  `mlockall` reads the word's page early. Failing that read should have left the page unread, since `mlockall` ignores errors. We built that, and `mlockall` never returned, probably because the kernel retries the fault. The agent now [drops the page](../bugs/bare-exit-holds-others.md) afterwards.
- On Linux 6.12, a process that is killed as it dumps core or exits passes its words, and [waits at the gate](../bugs/killed-dump-is-not-held.md).
- An `exec` from a thread with no word is not held. The home's [recount](three-hops.md#mappings) covers it, but for `shm_lpid`.
- Some [threads](../bugs/threaded-end-shows-early.md) and [children that share memory](../bugs/clone-vm-exit-unsaved.md) still show an end early.
