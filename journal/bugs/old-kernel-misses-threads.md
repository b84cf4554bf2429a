# Before Linux 6.12, the pager saw only first threads

**Found by** a model that read the kernel's history against our assumptions.

**How it showed.** On an imitation of such a kernel, an OpenMP step over 16 MB took 278 to 358 ms instead of 25 to 43. A later thread's store beside a 5 ms timer never ended. No such kernel was booted.

**Cause.** The pager read a thread's registers through a BPF task iterator with `task.tid`. Until commit 9495a5b731fc, Linux looked that id up as a process's. Proofs, hot pages and the count of broken stores all gave up quietly.

**Fix.** The program finds the thread in the tree of pids, as the one that stamps credentials already did. They share `host/bpf/find_thread.bpf.h`. With the imitation, the step takes 30 to 37 ms, against 33 to 35 without.

**Test.** `test_a_later_thread_gets_proofs` in `clients.old_kernel`. Its thread slept 4,097 times for 4,096 pages before.

**Cost.** None. The agent no longer keeps a descriptor for each thread that it reads.
