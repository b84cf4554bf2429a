# A child that shares memory overflowed a small stack

**Found by** a model tester, in [the fix for early siblings](sharer-ends-early.md). A `clone(CLONE_VM)` with `CLONE_CHILD_SETTID` or `CLONE_PARENT` and a stack of 1 KB got SIGSEGV, in a program with no System V call. 0.6.0 ran it.

**Cause.** The child fetched its exit word on its own stack, which took 1.2 KB. Any child that shares memory with a segment did the same.

**Fix.** It does that on a stack that is mapped for the purpose, with signals blocked.

**Test.** `test_a_sharer_gets_its_exit_word_though_its_stack_is_small` in `clients.exits`, with 512 bytes. Both cases failed without the fix, and the tester's script now exits 0.

**Cost.** An `mmap`, a `munmap` and a change of the signal mask for each such child. Not timed.
