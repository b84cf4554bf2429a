# Loading UCX killed a thread that was in `free`

**Found by** the model tester `b6-first`, in [our own fix](mpi-misses-free.md): 27 runs of 60 died of SIGSEGV. `b6-shim` found a second way in, from a constructor's thread, and called it `linked-hook-crashes-start`. It was never released.

**Cause.** We wrote a jump of 14 bytes over libc's `munmap`. A thread in that system call returns to its eighth byte, and ran the jump's address as code.

**A wrong guess.** We had thought that any patcher runs this risk. UCX writes five bytes, which is exactly the first instruction. And our own `mprotect` made threads queue in that very call.

**Fix.** The jump has five bytes too, and is written with one store. The long one remains only where 2 GB of libraries lie between libc and the shim.

**Test.** `test_a_thread_that_is_in_munmap_survives_the_patching`. **Cost.** None.
