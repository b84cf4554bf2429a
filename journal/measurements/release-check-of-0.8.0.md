# The release check of 0.8.0

The parts of `make release-check` ran one by one, twice but for the lint. The command itself was not run.

**The second run passed:** all 10 tests of `tests/release` as they stand, and all of `tests/known` with its heavy tests (26 passed, and 27 failed as expected). It used a clean clone of 73388a6f, which lacks only a planted bug of the release's code, and had cores to spare. It does not explain the first run's failures.

The rest of this entry is about the first run, on 43bc677b with its version raised.
The host had Linux 7.3 and a load average of about 150 on 32 cores. These checks had a share of two of them, so no time here means anything.

## Distributions and kernels

| Check | Result |
|---|---|
| The RPM and the tarball on EL9's glibc, and the RPM's requirements | 3 passed |
| The .deb on Debian 13 | passed |
| The RPM and the tarball under systemd, from installation to removal | 2 passed |
| Conformance on EL9's glibc | **254 of 255 cases in the first run,** and all in the second |
| Debian's 6.1.197 is refused in one line | passed, on 43bc677b itself |
| Debian's 6.12.124: `doctor`, the demo, and 33 tests of held calls and exits | **failed as the test stands,** on 43bc677b itself; passed with the guest's clock tied to its instructions |
| The kernel's NFS on 6.12.124 | passed with that clock, and not tried without |
| Linux 6.8 | not booted, since Debian has no package of it |

**The conformance failure has no known cause.** During `mappings.advice_keeps_every_view_coherent`, the council did not hear from node 0 for a whole lease, and expelled it. The agents' logs went with the cluster.
That case then passed 92 times alone on Debian's libraries, on the same busy cores, and no agent logged a warning in the 91 runs whose logs were read. A stall of the host is likely, but was not shown.

**The emulated guest needs cores of its own.** Its three processors shared less than one, while its clock kept the host's time. In three runs a node was expelled, `keyspan up` gave up, and leases ran out, with agents silent for up to 4 s.
With QEMU's `-icount shift=0`, the guest's clock counts instructions and idle time, so the host's load cannot end a lease. The test's script then passed unchanged. But that option runs the guest's processors in turn, so it can hide a race, and the test does not use it.

## Known issues and lint

| Check | Result |
|---|---|
| The 14 heavy tests of `tests/known` | 2 passed, 10 failed as expected, 1 race did not show, and **1 timed out** |
| clang-tidy with `KEYSPAN_JOINED=OFF`, on each of the 512 files that CI checks only in a joined unit | no finding |

CI runs the other tests of `tests/known` and the rest of the lint, so those were not repeated in full.

**The test of `third-node-starves` timed out in two runs of four,** and failed as expected in the others. A job of 10 s had not ended after 120 s, which is worse than a node that gets no turn. The cause was not found.
The same program then ended within 12 s in two runs on 0.8.0 and one on 0.7.0, each with a starved node. So it is not known whether 0.7.0 can stall that long, or whether it takes crowded cores.

## The upgrade from 0.7.0

0.7.0 was aab8a41f, built mostly with `-O0` to save time. Each cluster had four nodes. After `shutdown --save`, 0.8.0's agents started on the same folders and settings, and restored the snapshot.

| What 0.7.0 held | Result |
|---|---|
| The imaging job, in a key space with a quota and limits. Its master was changed to stop after the first pass and the model's update, and to leave 50 messages. | `ipcs`, its limits and `space list` were the same. The other two passes ran on the restored 64 MB model, and all three images equalled the bare kernel's. |
| Three key spaces, each with 40 sets, queues and segments, `ftok` keys and named semaphores; an empty space, defaults and caps | All 409 lines of their state were the same after the restore, after a crash, and after 0.8.0 had saved and restored them again. |

The only new stored format is the council log's format 3. 0.8.0 rewrites an old log as it starts, so 0.7.0 then needs new logs. Snapshots are unchanged: a new cluster of 0.7.0 restored 0.8.0's snapshot of the imaging job, and gave the same images.

Of the commands and options in 0.7.0's help, only `--fast-pipes` is gone from 0.8.0's. It is still accepted, and the changelog has its step. No setting, variable or metric has left the man pages.

## The README's first screen

`tools/demo` gave identical images on 8 nodes. With the four commands, node 2 listed the queue that node 0 had made. The build had `make`'s options, but was not made by `make demo`.
