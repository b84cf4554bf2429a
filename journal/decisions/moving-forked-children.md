# Moving forked children

Many old suites start their workers by a plain `fork`. Those never left the master's node, so such a suite gained nothing from Keyspan. `keyspan run --spread-forks` now moves them; [the manual](../../docs/spreading.md#workers-that-are-only-forked) says how it is used.
The rule is that a child moves exactly, or stays untouched with one line that says why.

## What does the copying

| Option | Finding |
|---|---|
| CRIU | Debian's 3.17.1 does not start on Linux 7.3 ("Unexpected rt vDSO area bounds"). 4.2.1 dumps a plain process in 40 ms, but fails on a child with a segment, at the mapping of its exit word. Attachments, the commit and the stand-in would still be ours to write. |
| DMTCP | It needs a coordinator and its own launcher. It was not run. |
| A restorer of our own, on [today's spreading](spreading-workers.md) | Chosen. A probe of 515 lines moved a gfortran program's children in 20 to 50 ms. Pids, signals, statuses, rights, placing and forwarded files needed no second implementation. |

## The choices inside it

**Commit last.** The probe first executed the stand-in and then built the copy. That destroyed a removed segment of which the child was the last user, and a late refusal had nothing to go back to.
Now a helper, the mover, does the stand-in's work while the child waits. The child itself connects to the agent, so the agent reads its rights from the kernel as for any worker.
The mover is started by two `vfork`s: a `fork` would count the attachments once more, and a direct child's end would send a SIGCHLD.

**Twins, in place of a hand-over.** The plan was one command that moves the count between the nodes at the commit. That needs a rule for each order of that command, the child's death and either node's expulsion.
Instead the copy's attach is a twin, which shows nowhere, and the next detach with that pid ends the twin, on whichever node it comes. The child's `exec` is then the commit, and a failed copy's exit is the abort.
Two things follow. A child that stays must wait until its copy has gone, and a moving process's counts may not be summed with others'. The simulator's `moving-child-counts-once` tries the orders.

**A twin's permission is checked.** Without the check, the origin would have to prove each attachment to the host. A child whose segment's mode has changed since its `shmat` is rare, and stays.

**The timer is the shim's.** The plan gave it to the tracer, which would have had to build a signal frame on the thread's stack. The kernel does that for a timer of processor time on signal 33, which libc lets no program block or handle.
A child's first `pthread_create` moves it too, since it could never move afterwards. So its threads start on the new node.

**The shim's forwarding is switched on at the fork,** not on arrival. Otherwise a timer's signal could move a child between the shim's look at a file and the call on it.

**What the shim knows of its node is in one section,** which the copy clears. A variable joins it by one word, `KS_OF_NODE`, so no list has to be kept in step.

**Files that are open for reading and writing keep today's rule.** The plan was to forward them all, for Fortran's units. But a child that takes a record lock on one would then get ENOLCK. A Fortran master names none of `mmap`, `lockf` and `fcntl`, so its children move anyway.

**A moved child's own children stay,** unless it has left its group. A stand-in sent its worker's `kill(0)` to its own node alone, so a signal from two hops away missed the master. That is [fixed for `exec`](../bugs/spread-nested-group-signal-stops.md), but a mover has a group of its own, and does not yet name the outer worker.

**Templates go by hashes.** The plan was a frozen copy of the master at home, the *holder*, against which the agent compares page frames, with a comparison of bytes whenever the kernel migrates a page.
Instead the runner names the hashes of the 64 KB pieces that its template has, and the mover sends those that differ. That needs no holder, no help from root and no rule for migration, and any template is right for any child.
It costs the starting node more, since each child hashes all of its memory. A template is a process with anonymous memory, since a privately mapped file gives old bytes in place of zeros after `MADV_DONTNEED` or growth by `mremap`.
It also takes the worker's limit on the stack before its own `exec`, since the kernel places later mappings by that.

**The stage is at 48 to 80 TB.** The probe used 16 to 80 TB, but `ulimit -s unlimited`, which Fortran jobs often set, puts the libraries at 21 TB.

## What it costs

These are single runs, with two local nodes on 8 cores of a machine that was overloaded about fourfold. They are upper bounds.

| Child | Time to move |
|---|---|
| 1 MB | 72 to 135 ms |
| 1 GB, the first on its node | 16 to 18 s |
| 1 GB, a later one | 1.4 to 1.5 s |
| 100 of 1 GB, to one node | 35 to 37 s for all |

Those 100 children took 1.5 GB on their new node: 1,048 MB of shared pages, 218 MB of page tables, and 248 MB for runners and tracers.

`bench/spread` with 180 workers on 30 local nodes and 16 cores, once each:

| Workers | All started | Job done |
|---|---|---|
| spread at `exec` | 3.0 s | 12.7 s |
| forked and moved | 4.2 s | 16.3 s |

TCGMSG's System V port ran unchanged, with four processes on four nodes. The timer moved every child, and four of its tests gave the kernel's output.
Its ring test spins on shared pages. That took about 14 ms a message, and was stopped before its end.

## What is left

- **No figure for 900 children.** One run of `bench/spread --forks --nodes 150 --workers 900` did not end within 60 s, on a machine that was overloaded still more.
- **The starting node sends every node's template itself.** So it sends the master's memory once for each node. Nodes could pass templates on in a tree.
- **A later child pays for hashing all its memory.** The holder would spare that.
- **A template is never renewed.** If the master rewrites its memory between forks, later children get full copies.
- **Not tried:** two real machines, processors of different kinds, and Linux 6.8.
