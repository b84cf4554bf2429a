# Pages that the kernel has pinned for I/O

The rule below by which a release passes a pinned page is deleted: [a release now waits](../bugs/release-passes-slow-aio.md#the-fix).

## Problem
Direct I/O, `process_vm_writev` and drivers take a reference to a page, and then write it whatever the page tables say.
Protecting and punching such a page both succeed, and what arrives later is lost. The shim bounced the reads that it
saw and refused some others, and a process with an O_DIRECT file was traced. That is a list of routes, and the
compatibility page had to admit to those that it missed.

`tests/clients/test_pins.py` was written first, and its 19 cases of that time all failed. Of 200 inline transfers into
a page that another node kept taking:

| Route | Lost before | After |
|---|---|---|
| O_DIRECT descriptor from `openat2`; from another process; `io_submit` | 27; 21; 15 | 0 |
| a FUSE server that takes 5 ms: read, `io_submit`, `process_vm_writev` from its file | 198 to 200 | 0 |
| O_DIRECT from NFS, on Linux 6.12 in an emulator | 175 | 0 |

## How to see a pin
| Way | What the experiment showed |
|---|---|
| `nr_foll_pin_acquired` less `_released`, as a gate | 40 µs to read, and blind: it stayed at 0 through all the NFS reads above, and did not move for `vmsplice`. Those take plain references. Drift between cores never came into it. |
| `F_SEAL_WRITE`, which waits for pins | Fails at once while the file is mapped, and takes 168 ms to fail otherwise. It covers the whole file, for good. |
| `move_pages` | Succeeds on a referenced page that is on that NUMA node already. |
| `/proc/kpageflags`, `kpagecount` | The same with and without a reference. They differ after the punch, when the data is gone and the frame may be another's. |
| `/proc/kcore` | Not in the test machine's kernel. |
| The dirty bit that an unpin sets | Not tried. A written page of a memfd is dirty already, and the bit comes after the loss. |
| A BPF hook on the pin | Not built. It would tax every pin on the machine, and there are a dozen entry points that change between versions. |
| Seccomp on `openat2` and `process_vm_writev` | Not built. It lengthens the list, and cannot see into a driver's `ioctl`. |
| **A BPF program that reads the reference count on request** | Sees them all. 1.2 µs for a page, and 16 to 20 µs for 256 that are in the cache. |

The program is attached to nothing. It walks the memfd's tree to each folio, and subtracts the file's references and
the mappings from the count. The agent protects first and counts afterwards. A pin for writing needs a writable
mapping, so a page with no stranger's reference at that moment can never change again.

The price is a dependence on how the kernel counts, which nothing promises. So the agent tries the program at each
start, on a page that it lends to a pipe, and refuses to run if the count is off in either direction. There is no
fallback: the only one would be the old list. The kernel runs such a program only if that one file declares a licence
compatible with the GPL.

## What makes the count hard
- **Forks and exits change both counts.** Read one after the other, a mapping that comes or goes in between hides a
  pin. A small folio has both in one aligned word, which is read at once. For a large one the smaller of two map counts
  is taken, which an unmap and a new map between three loads could still fool.
- **Each core keeps references to up to 31 pages** that it has yet to move between LRU lists, for as long as it stays
  idle. A new page shows that by a flag. One that is about to be activated, as after `munmap`, looks just like an NFS
  read. So the agent drains its own core (`MADV_COLD`, 0.7 µs) and looks again, and then has a worker drain all cores
  (`move_pages` of no pages: 0.2 ms, p99 2.7). I expected this to be the main cost. In 21,000 counts over four
  benchmarks there were three drains of the first kind and one of the second.
- **The fallback for a forking process replaced the page** ([protecting during fork](protecting-during-fork.md)), which
  orphans a pin. It now skips busy pages, and counts again after its punch. A page that was pinned in between stays in
  the pipe, with its faults held, until it is free.

## What to do with a busy page
It stays, and the cache asks again after an eighth of the time waited so far. Declaring it lost, or killing a program,
after some limit was rejected: an NFS server can pause for minutes and then finish correctly, and the kernel does not
say whose pin it is. After 2 s the holder's processes get a message.

- Transfers that overlap would keep a page for ever, so writes to a recalled page are held back. But a program may have
  to write before it unpins, so they are held and let go in turns that double.
- A releasing call passes a pinned page after 10 ms. Otherwise a program that reads ahead asynchronously would wait for
  its disk at every `semop`, and one with a GPU buffer would never release. A crash then loses that page, loudly.
- A read copy with a pin stays too, or a device would go on reading an old one.

## What cannot be made right
Each was run with a real driver, soft RoCE on Linux 6.12, except where noted.

| Case | Why | What happens |
|---|---|---|
| A pin that never ends | Two machines cannot both have a page that a device may write at any time. | The other node waits, with the message, and goes on when the buffer is released. `ibv_reg_mr` is still refused at the door. |
| Two vectored direct reads that take the same pages in opposite orders (run with a disk) | Each holds a pin while it faults on the other's page. Failing one fault could give a false EFAULT. | Unless they are libc's calls (see below), both hang, with the message, and can be killed. |
| A long pin for reading on a `SHM_RDONLY` attachment | That is a private mapping, so the kernel copies the page for the pin, with no fault. The process then read 0 after another node had stored 1. It did so before, unnoticed. | The agent scans such attachments for private pages where the segment has changed, and tells the process. |
| A pin for reading between the count and the punch (run by turning the count off) | Nothing unmaps a page without punching it. | The agent counts again after the punch, and reports a pin that lasts 2 s. |

The last two are messages, not stops. The agent cannot tell whether the copy was made before the change, or whose pin
it is, and would kill programs that are right.

## Transfers that cross
Node A pins page P and faults on Q, while B pins Q and faults on P. Transfers that all take pages in ascending order of
(segment, page) cannot do that, so only the others need help. The shim now checks the order of each `readv` and `writev`
family call, `syscall()` included. If it descends and the file is O_DIRECT or on FUSE, the shared parts go through a private
buffer (16dbd85). Writes count too: a pin for reading keeps a writer out. `test_crossed_transfers.py` runs three nodes, one
of them descending. All three were still stuck after 8 s before the change, and finish in under two after it.

That leaves static programs, inline calls, `io_submit`, io_uring and `process_vm_writev`. The agent sees only a fault and a count, and
each way for it to break the circle can give a wrong answer. These were reasoned, not built:

| Way | Why it is unsafe |
|---|---|
| Interrupt one fault | The kernel pins a transfer's pages with a wait that only a fatal signal ends. |
| Fail one fault with poison, and restart the call under ptrace | Poison is per address space, so another thread would get a false SIGBUS or EFAULT. An asynchronous request has no call to restart, and part of a transfer may be done. |
| Let the page go, keep the pinned frame, and merge what the device wrote into it | Nothing tells the agent that a pin has ended, so the read returns before the merge. The program can then say so through a pipe, and another node reads the old bytes. Stopping the reader would not do: the kernel does not say whose pin it is. |
| Fetch all the call's pages in order at its first fault | Pages that were present are pinned by then, with no fault. |
| Kill one side | An NFS server that pauses looks the same from one node, and Linux kills neither. |

A hang with a message loses nothing, so it stays for those routes. [A static program's calls](../bugs/crossed-transfers-hang.md) have since been bounced too.

## Cost
On a shared 32-core machine at a load of 20 to 60, one build with and without the counting, four runs each in turn.
Medians and ranges; no difference is outside the noise.

| | Without | With |
|---|---|---|
| `bench/run pages --megabytes 512`, GB/s: first fill | 1.15 (1.11–1.33) | 1.20 (1.09–1.25) |
| rewrite | 0.73 (0.70–0.76) | 0.73 (0.68–0.77) |
| first read | 0.80 (0.70–0.85) | 0.87 (0.81–0.88) |
| `hot-sums --nodes 8`, a write that takes the page from another node, p50 µs | 422 (408–549) | 431 (401–457) |
| `miss`, p50 µs | 101–487 | 108–344 |

A miss on a saved page counts nothing. Alone, discarding a megabyte takes 264 to 349 µs of processor time, and 319 to
330 with both counts: the first one loads the cache lines that the punch needs. An agent starts 28 ms later and has
2.5 MB more resident.

Without the bounce buffer, reading 256 MB from a disk into a new segment takes the reader 52 ms of processor time
instead of 370, and runs at 0.83 GB/s instead of 0.20. Other work on the pager landed between those two builds.

## Kernels
The cluster tests of `test_pins.py` pass on 7.3, and on Debian's 6.12 in an emulator. The counter's own tests also pass
on 6.18. 6.11 was not tried.

Under constant compaction and `MADV_PAGEOUT`, with swap, 3,600 contended reads there lost nothing. Reclaiming from the
whole emulated machine as well made two tests fail, with their output cut off. In a repeat, four runs lost nothing and
then the nodes' leases ran out, which is the likely cause.

With huge pages in shared memory, which only the emulator could turn on, `UnmappingKeepsEveryByte` failed. The fork
fallback punched the last huge page only up to the segment's end, and the kernel cleared that part in place. That bug
was older than this work, in the part that its entry calls reasoned and not tested.

## What failed
- The test in which two threads fork hung about once in ten runs on a busy machine. A page that was allocated and never
  mapped is spliced as the kernel's page of zeros, so the fallback's punch freed its folio, and the count of a freed
  folio was taken for a pin that never ended. It needed no pin at all.
- bpftool's light skeleton would have needed no libbpf at run time. The code that the installed bpftool generates does
  not compile against Debian 12's libbpf headers.
- `MADV_COLLAPSE` of an empty range drains every core on 6.12, more cheaply than `move_pages`, and none on 7.3.

## The large folio's count, again
The race in "What makes the count hard" needs huge pages in shared memory, a holder with a plain reference such as NFS (pins have an exact count of their own), and one mapping to go and a fork to add one within a few loads.
The two counts of a large folio lie in different words, and a BPF program can take no lock that covers them. A memfd cannot refuse huge pages, since the machine's setting decides. Counting a large folio as busy during any fork would close it,
and would stop releases beside a program that keeps forking. That was not built. It was [closed another way](../bugs/huge-page-hides-transfer.md).
