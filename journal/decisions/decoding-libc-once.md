# Decoding each libc once on a node

**The problem.** At a process's first `shmat`, the tracer finds libc's futex calls by decoding about 150 functions. It kept nothing, so each process paid again. In a storm of attaches the tracer had 91% of the samples.

| Option | Verdict |
|---|---|
| Keep the sites in each tracer | It does nothing for spread workers and MPI ranks, which each have their own tracer. |
| Keep them in the run folder, by the library's inode and time | The folder can be full, it outlives an upgrade, and a debugger's breakpoints change the code but not the file. |
| Keep them by a hash of the code | The tracer has no cryptographic hash. With a weak one, a user could choose where another's libc is patched. |
| **Keep them in the agent's memfd, by the code itself** | Chosen. The question is the functions' bytes and distances, and must match whole. |

**Gain.** The least time of 40 first attaches went from 13.3 and 14.8 ms to 4.0 and 4.7, in two runs each on two busy cores. The medians went from 23 and 20 ms to 9.

**What is left.** The tracer now has a fifth of the samples and the agent over half. The tracer's largest part is the search of the loader for its calls of the debugger's hook. A storm of 300 processes that each lock, attach and write ten segments did not get measurably quicker, since it is bound by calls and pages.
