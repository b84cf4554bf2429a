# A process that maps over 1.5 GB could hang in a fault

**Found** by `bench/model`, which takes a 16 GB segment through its life on 8 nodes. The rewrite stopped at 13.4 GB, with every node up and no call blocked.

**How it showed.** The program slept in a fault that its agent had not read. The agent woke every 500 µs to see whether a late call had returned, but none of its threads was in one.

**Cause.** A [deputy thread](../decisions/programs-that-keep-their-lock.md) makes the agent's requests on a large address space. It reports that a call has returned, and then looks whether it has been dismissed.
If it lost its core between the two for 3 ms, the agent gave it the next call, found that late, and dismissed it. The deputy then ended without making the call, which stayed late for ever, and the process's faults were never read again.
It takes a busy machine and many requests: 16 GB need about 50,000. 0.5.0 has the same code.

**Fix.** The flag is gone. The deputy's bell rings once for each call and once more to dismiss it, so it cannot pass a call.

**A wrong guess.** The idle machine first suggested a lost wake-up in a worker's condition variable. But a process with one thread and no rival uses no such worker.

**Test.** `BoundedCaller.ACallThatIsLateBeforeItHasBegunIsStillMade` stalls the deputy at that point.
