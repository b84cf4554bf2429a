# Following address spaces

## Problem
`shm_nattch` counts kernel mappings, and must be right when `fork` or `wait` returns. Page rights need the same
knowledge: a mapping that the pager does not know of is one that it cannot write-protect. userfaultfd reports fork,
munmap and mremap, but not splits, `MADV_DONTFORK`, growth in place, exec or exit. Its fork event arrives before the
child has a pid.

## One userfaultfd for each address space
The alternative was one for each attachment, which needs no way to recognise a process's second `shmat`. It was
rejected on paper: descriptors and fork events would multiply by the number of attachments.

## The door
A few pages of the shim's own data are replaced by a guarded mapping that a child of fork finds empty. Touching one is
a call to the agent that needs no descriptor and no path. The fault carries the thread's id, which ties a forked
space to its process. The filled page carries a secret that names the space in later requests. Some pages are filled
only when the homes have confirmed the node's counts, which is how `fork` and `shmdt` wait. The others list the
attachments, so the `read` and `munmap` wrappers decide with a few loads.

Two wrong turns came first.

- The shim found its attachments with `PROCMAP_QUERY`, and each child of fork enrolled over the agent's socket. All
  conformance cases of the time passed, but reading the code again showed that a process with no free descriptor would
  die in `munmap`, and one inside a chroot would die in `fork`. `mappings.no_descriptors_left` and
  `mappings.after_chroot` now cover both.
- A child was identified only by its own first fault. On a loaded machine a conformance case that kills a new child
  found the wrong status, most likely because the child had not yet run and so had no pid for `shm_lpid`. Now the parent rings too, and the agent takes that thread's newest child.

## Asking the kernel about mappings
`/proc/PID/maps` needs a pid, which a new child lacks, and shows the wrong memory after an exec. The userfaultfd
itself can be asked. `UFFDIO_COPY` from an unreadable source changes nothing, and its error says whether the range lies
in one guarded mapping (anything but ENOENT) and whether the address space still exists (ESRCH). A binary search finds
every split and hole, and the same probe finds the ends of processes that never made a call.

## Measured
On a 32-core machine at a load of 20 to 55, with a remote home. From a small program: medians of one run, and the reading speed of two.

| | bare kernel | Keyspan |
|---|---|---|
| `shmat` and `shmdt` | 5 µs | 484 µs |
| `fork`, exit and `wait`, one page attached | 144 µs | 647 µs |
| the same with 1 GB touched | 152 µs | 59 ms |
| reading 1 GB through a second attachment | 2.8 GB/s | 4.6 to 5.6 GB/s |

The slow fork is the kernel copying page tables, which it skips for an unguarded shared mapping. The agent does not
wait for it: during nine such forks none of its system calls took 15 ms, idle waits aside. Discarding the parent's page tables before
a fork would make the fork fast, but parent and child would then fault everything in again through the agent. That
was not tried.

## What failed
- Every child of fork hung at first. The agent reads with `RWF_NOWAIT`, since a program can clear `O_NONBLOCK` through
  its copy of the descriptor, and the descriptor from a fork event does not support that flag.
- A private tmpfs would have given the exact name `/SYSV<key>` in the maps, but its files cannot be sealed, so a
  program could truncate one under the agent.

## What remains
A user who may write a segment holds its descriptor for a moment. Kept, it can hold the file's lock inside `write(2)`
and block the agent. Moving fills and punches off the agent's thread would close that.
