# On Linux 6.12 a dump ended at seven lost pages in a row

A model tester found this in 4008f3ef. No release had it.

**Cause.** The dump finds lost pages by writing them to a pipe. By the tester's reading, each write that gives EFAULT leaves an empty buffer there on that kernel, until the pipe is full.

**Fix.** Each piece gets a new pipe.

**Test.** Only the tester's script, which boots that kernel.

**Cost.** Three more system calls for each 64 KB.
