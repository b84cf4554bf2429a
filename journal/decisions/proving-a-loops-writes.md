# Proving what a thread will write

[A later entry](summaries-of-loops.md) moves brief proofs to the loop and gets past searches. The rule on a frame's slots below [was wrong](../bugs/summaries-trusted-too-much.md).

## Problem
A crash loses every page that its node may write, so a guess may not take the right to write data ([why](guesses-and-other-nodes-data.md)).
Each release gives all rights back. A stencil that waits for each page in each step ran 82 to 457 times slower than on the kernel.
But a store that is bound to happen is no guess.

## Options
| Option | Result |
|---|---|
| Match `rep stos`, glibc's loops and gcc's usual shapes. | Not built: each library version and optimisation level is another pattern. |
| Run every lap's integer instructions ahead. | Not built: 1 MB is about 300,000 instructions, which is slower than fetching it. |
| Skip one counted loop, knowing the registers, 3 KB of code and 2 KB of stack. | This was the first prover, now deleted. It stopped at any call or return, so in real stencils it proved 2 to 6 pages, for 190 to 330 µs of the agent's loop. |
| **Follow calls, skip nests of loops, and join branches.** | Chosen. It proves 750 to 2,300 pages in the same stencils. |
| Also read bounds from a segment, and give back all rights before that page can change. | Prototyped and left out. It won one kernel of 22, had a deadlock at detach, and lay beyond the simulator's reach. |
| Fork, and run the copy natively up to its next system call. | Probed and left out: see below. |
| Write first, and report before anybody can know. | [Not taken](reserved-pages.md). |

## How it works
`core/x86/lookahead` runs the sleeping thread's code on values that are linear in the laps of up to four loops. Whatever a segment holds is unknown, and so is
the result of any instruction that it cannot run. So floating point needs no support. It tries one lap for all laps at once, and notes how far each
comparison keeps its answer. At a branch on data it runs both arms until they meet, and claims only what both write. It never assumes that a loop ends.
It steps over libm, `memcpy` and `memset` by name. In a static program it runs their code, which was enough for `exp`, `sin` and `sqrt`.

Private memory is trusted only where nothing else can change it:

- Globals that a signal handler stores to are unknown. If a handler cannot be understood, all variables are. The prototype still trusted the stack then.
- With other threads, only registers, constants, saved registers and some slots of a frame are known. Those are the slots below the lowest address that their
  function takes, since nobody can have a pointer to them. That covers OpenMP's outlined loops. Trusting all memory, as the languages' rules on data races would allow,
  was rejected: old programs stop loops by `volatile` flags, and the kernel `stolen.c` lowers a bound from another thread.
- A private mapping of a data file is unknown, because it shows others' writes.

A fault inside `read` or `pread` needs no code. A BPF program reads the file's size and position, and the rest of the buffer up to the file's end is proven.

A proof runs on a thread of its own (`host/pager/proofs`), since a program can stall any read of its memory. The fault goes to the cache afterwards, so the proof's requests
travel with it. After 250 ms it goes without. The cache asks for 16 MB each way around each fault. A page leaves every proof once any process can write it.

## What each part gains
All runs were on 4 cores of a very busy machine, so trust the counts. These are misses on 2 nodes of 2 ranks, with `--length 0.05 --seed 42`, one run each.

| | 2D stencil | 3D stencil | Fortran | pipeline | transpose |
|---|---|---|---|---|---|
| the first prover (write misses only) | over 13,000 | over 45,000 | 12,165 | 3,854 | 3,325 |
| proofs at write misses | 174 | 210 | 269 | 244 | 50 |
| and at read misses | 115 | 98 | 228 | 204 | 47 |

- **Kept proofs.** A step differs from the last in a few counters, so an exact match of inputs never hits. When a second proof gives the same pages, it is made
  again with the inputs that differed taken as unknown. That one is sound for any value of them. A hit costs about 500 steps, against 5,000 to 9,000 for the 2D stencil and 32,000 to 83,000 for the 3D one.
  A step takes 45 to 100 ns. In a run of ten steps, most of the 3D stencil's long proofs were still made afresh.
- **Vector registers.** Tuned for Zen, gcc spills integers to them, and with AVX-512 to the upper sixteen too. Six of 14 provable kernels failed with `-O3 -march=native` until their contents were read.
- **Pacing.** A place where proofs cost more than they save rests for twice as many misses each time. One that finds no write at all rests 64 times as long.
  With that, `table` took 0.35 s against 0.40 before, and the two read cases 0.80 and 1.20 against 1.01 and 1.73 (medians of three). The prototype had made all three 40% slower.
  It also fetched the reads of proofs that had no writes. Those are now left to the scans, and which change cured it was not measured.

These are milliseconds a step for one process, with 4 MB arrays on 3 nodes. Each cell has all three runs.

| Kernel | Bare | Before | Now |
|---|---|---|---|
| 3D Fortran stencil | 3, 3, 4 | 419, 482, 522 | 17, 20, 26 |
| OpenMP stencil | 1, 8, 19 | 223, 246, 255 | 19, 21, 24 |
| one Fortran record | 3, 3, 3 | 168, 196, 242 | 53, 57, 85 |
| Kirchhoff sum (unproven) | 37, 40, 40 | 225, 259, 338 | 236, 242, 363 |
| first-break mute (unproven) | 1, 1, 1 | 258, 407, 428 | 219, 277, 303 |
| despike (unproven) | 1, 1, 2 | 188, 195, 254 | 265, 335, 534 |

Despike looked slower, so a resting miss no longer reads the signal handlers. Six more runs then took 168 to 237 ms, against 150 to 223 before: medians of 200 and 183.
Reading 256 MB into a loaded segment took 0.91 s, against 0.79 s for the first load. It had taken 25 to 50 times as long.

The programs still miss their goals, but for the transpose. These are single runs of 2 nodes and 4 ranks, which shared 4 busy cores with their agents (`--length 0.2 --seed 977`).

| | 2D stencil | 3D stencil | Fortran | pipeline | transpose |
|---|---|---|---|---|---|
| times the kernel | 11.4 | 7.0 | 22.7 | 4.0 | 2.0 |
| goal, which is for 24 ranks on idle cores | 6 | 3.5 | 10 | 2.5 | 2 |
| the bytes sent, at that run's 1.0 GB/s, in the same unit | 7.3 | 4.9 | 18 | 0.3 | 0.3 |

PSRDADA moved 1 GB from disk to disk across two nodes, through eight buffers of 4 MB, in 7.0, 8.4 and 9.7 s. The kernel took 0.37 to 0.60 s, so that is about 17 times, against a goal of 5.
An earlier study had measured 35 to 41 s, with a ring whose size it did not record. With its default ring, of four buffers of 512 KB, it took 24 s. With `-z`, which reads straight into the buffers, it took 3.7 and 5.1 s, and the kernel 2.3 and 2.6.
Its writer now misses once for each copy of 1 MB, which is the least that its system calls allow. The rest is saves, and ten waits for the ring's header in each buffer.

## A native run ahead
A probe on the bare kernel forked at the first write of a step, gave the copy a private view of the segment, and let it run to the step's end. It found all 1,027 pages each time.
A step of the Kirchhoff sum then took 90 to 125 ms, and despike and mute 9 to 14 ms, before any saving. So it would be worth about 2 times on the first, and 10 on the others.

It is not in the product, because its answer is a proof only while all that the copy read stays the same. That was 1,030 to 2,050 pages of the segment. Each would have to be
write-protected in every local process, and every proven right given back before any node may write one. That is the mechanism that deadlocked with four pages.
The copy also needs a fork inside an unmodified program, and pays for all the computing twice.

## How it is checked
`tests/proofs` runs 25 kernels in three builds, and random C programs under two compilers, on protected pages. A page that is claimed and not written fails the test.
Each random function runs four times with an input or two changed, which judges kept proofs. The unit tests add 10,000 random loops of machine code. In a longer run, 120 random programs had no wrong claim.
Two planted bugs were caught: trusting every slot of a threaded frame, and reusing a proof whose inputs had changed.
Intel processors were not tried, nor the way of finding the vector registers that kernels before 6.16 need.

## Mistakes
- Files were first told from those of `/sys` by having blocks. A freshly written file has none yet, so reloading stayed at 15 s.
- A fault that got no proof was passed on as `{}`, which was an empty `optional` and meant "the thread has left". The thread was woken and faulted again until its rest had run out.
  Answers and the agent's counts stayed right while `table` took 25 times as long, so a test now counts the thread's own sleeps.

## What is left
A signal, an I/O error or a file that shrinks can cut a proof short, and so can a debugger or a device that writes private memory.
No proof of a read can be free of that: the rights are taken before the disk has answered, and a crash at that moment loses pages that a failing read would never have written. Holding the read's return until the rights are back would only shorten the 200 ms, and `fread` returns inside libc.
The one exact way is a right for each page, which made reloading a model 25 to 50 times slower.
Searches and sorts with a counted bound could be proven, but are not. A loop of small reads waits once for each call. [Suitability](../../docs/suitability.md#which-writes-are-fast) lists what stays slow.
Proven stencils now wait for bytes, not rights: each step saves every page that it wrote.

## A proof that costs more than a guess
The look-ahead is strong enough to run Perl. A script that wrote one byte to each of 20,000 blank pages was proven exactly, in 27 misses, and took 2.0 to 2.5 s where it had taken 0.14 to 0.28. We noticed because an expected failure about `shm_rss` passed.
The pacing values each proven page at one wait, but blank pages may be guessed for almost nothing. So a miss that goes on from an open page that came blank now gets no proof. That gave 0.8 to 1.4 s on a busy machine. We did not trace the rest.
