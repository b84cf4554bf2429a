# What it costs to move a page

## The roofline, again
Each system call alone, on a busy guest, in µs a page in batches of 64:

| fill a new page | overwrite one | punch | map | protect | read | lift protection | the program's fault after that |
|---|---|---|---|---|---|---|---|
| 1.9 | 0.4 | 1.0 | 0.5 | 0.1 | 0.6 | 0.1 | 1.1 |

A protect or a punch costs 17 µs more if the process is running. That is 5.3 µs before the network, and a page crosses the network
up to three times. I expected to find waste in the pager. The profile of `stencil3d-zero --deal turn` (4 nodes of 6 ranks, 32 quiet
cores without AVX-512, before most tuning of the working sets) is flat instead. Of the agents' time:

| ciphers | copies in user space | filling | other work on workers, mostly the memfd | polling | thread hand-offs | faults, all told | saving and dropping, on the loop |
|---|---|---|---|---|---|---|---|
| 12% | 8% | 5% | 5% | 6% | 6% | 8% | 3% |

The lock check was 0.7% and the reference counts 1%. No entry in the rest reaches 3%. The step is far from its floor: 3.6 s against the
kernel's 0.67. In a trace of two ranks, each took about 21 faults a step, as its halos were shown in halves.

## Each change alone
That stencil, in seconds, three runs with each change switched off in turn:

| | Runs | Verdict |
|---|---|---|
| everything on | 3.52, 3.63, 3.61 | |
| no [lane for bulk](../decisions/misses-and-bulk.md) | 4.02, 3.92, 3.89 | kept |
| OpenSSL's own AES-GCM | 3.58, 3.63, 3.42 | no gain on that processor; see below |
| mapping only on the loop, and a lock check for each request | 3.66, 3.61, 3.53 | no gain here; see below |
| no workers for the memfd | 3.95, 4.07, 3.70 | they stay |
| no workers for connections | 5.18, 5.91, 4.59 | they stay |
| punches on the filling thread, which takes the same lock | 3.60, 3.76, 3.75 | dropped |

**The cipher.** Debian 12's OpenSSL does not use VAES. A small provider gives TLS libipsec-mb's AES-GCM: 9.8 GB/s against 2.2 on
a processor with AVX-512, so 0.4 µs a page at each end of a hop in place of 1.9. Reading 512 MB in order there took 0.53 and 0.47 s
against 0.55 and 0.52, on four busy cores. The quiet machine lacks AVX-512, and gained nothing. Sealing records ourselves would also save
three copies, but gives up TLS. The provider can go once OpenSSL 3.1 is the oldest supported.

**Mapping on workers.** Each process maps a model for itself, at 130 µs a megabyte of the loop's time. While two or more do, a worker takes
each run of 128 pages or more. It counts as a [late call](../decisions/programs-that-keep-their-lock.md), so no new rule guards it. `table` took 2.11, 2.12 and
2.10 s against 2.20, 2.23 and 2.17, and the kernel 1.92 to 2.05.

**One lock check a fault** saves up to seven BPF runs of 1.5 µs when protection is lifted. It is too small to see in a program.

**`WriteBits` is gone.** It took a program's faults ahead of it after protection was lifted, which mattered when every release protected
every page. Private runs now stay writable, and it was left serving only a fault's later ranges. A rewrite of 1 GB on 8 nodes runs at 1.49 to 1.51
GB/s without it, against 0.3.0's 1.39 to 1.41.

**`Forewarn` stays,** narrowly: that rewrite gave 1.42, 1.39 and 1.50 without it.

**Strided reads** fell to 0.34-0.61 GB/s from 0.3.0's 0.80-0.82. The pages had been recalled once, so the working sets measured every row in
small steps: three times the faults. A long strided scan is now trusted with its own rows.
On four busy cores it then gave 0.35, 0.50 and 0.37 against 0.22, 0.50 and 0.42 for 0.3.0.

## Not built
A reader pays 3.4 µs a page to punch, fill and map, and the first two hold the memfd's lock. Allocating a subscribed page again while the agent is
idle would take 1.5 µs of that off the critical path. Only the program itself can unmap a page without freeing it.
