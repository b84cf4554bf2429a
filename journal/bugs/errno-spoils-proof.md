# A proof did not know that libm had set errno

**Found by** a model tester.

**How it showed.** A program with over 64 KB of thread-local data left its loop when `log` set `errno`. A crash lost the 56 pages of the later laps.

**Cause.** After a call of libm, the prover forgot only the 64 KB below the thread pointer. The program's own data comes first there.

**Fix.** It forgets that mapping from its start to the thread pointer.

**The same kind.** The prover's model of `memcpy` and `memmove` claimed a copy onto itself, which glibc skips. It now claims only a copy whose two addresses are known to differ. It also stops at `wrfsbase` and `wrpkru`.

**Tests.** `domain.c` and `inplace.c` in `proofs.claims`.

**Cost.** Large blocks from `malloc` can share that mapping, so a table of row pointers there is unknown after such a call. A second thread's stack is in it too, so its proofs end at libm, as most did before. A copy from an unknown address takes one more wait.
