# A test of `ftok` failed once on a machine with many mounts

**Found** in a run of the conformance suite beside other clusters. Two parties' private file systems gave one key by libc's formula.

**Cause.** The test was wrong. A key has only 8 bits of the device number, so file systems whose numbers are 256 apart collide on Linux too. With only such numbers left free, the case failed on the bare kernel.

**Fix.** Each party mounts again until its number differs from the others' in the low bits. The checks are unchanged.
