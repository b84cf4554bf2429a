# After a freeze, a transfer on a segment returned short

**Found by** a model's stress test of 0.5.0. In 24 blackouts, 7 of 21 streams with a buffer in a segment were cut, and none of 20 with a private one. Of 1 MB, `write` gave 65,536 bytes.

**Cause.** The warden [hides a freeze](freeze-cuts-write.md) by stopping each thread under ptrace and mending its result. A thread that waits for a page inside a system call cannot stop. The thaw gave the hider 150 ms and then killed it.
If the page came later, the freezer's wake-up was still pending, the call returned its count, and nobody finished it. By the same route such a thread could get EINTR, and so could any thread that the hider had not reached in time.

**Options.**

| Option | Result |
|---|---|
| Thaw only when every thread has stopped | Not built. A page may take 30 s, and a user's own userfaultfd for ever, so one thread would keep the node frozen. |
| Let the hider outlive the thaw | This was the tester's proposal, and our first guess. It cannot work as it stands: the hider hands a cut transfer to a finisher by detaching, and after the thaw the thread runs in that gap. |
| One hider that also finishes every transfer | Not built. It reads programs' memory and calls `fstat` on their files, and either can block. One user's stuck thread would then hold everyone's in a ptrace stop. |
| A finisher for every thread, at every freeze | Not built. It is exact, but forks thousands of real-time processes on a large node. |
| A sweeper for the quick threads, and a finisher for each of the rest | Chosen. |

**Fix.** The rule is now that no thread returns to its program unexamined. The hider lists the threads, and a sweeper strikes off those that it has dealt with. When the sweeper has made no progress for 20 ms it is killed,
and each thread that is still listed gets a finisher, which waits for its stop however long that takes. Cut transfers take the same route. The thaw waits for the hider's end, which no longer depends on any thread stopping,
so the 150 ms limit is gone.

**A leak went with it.** The warden kept the hider's pidfd in the table that it shares with the agent, and only a thaw closed it. So each expulsion of a frozen node left one behind (`expulsion-leaks-pidfd`). The warden now keeps only the pid.

**Tests.** `tests/cli/test_thaws.py` holds the page back with the program's own userfaultfd, so it needs no timing. Before the fix, `write` gave 219,264 of 1,048,576 bytes. Static programs were already right, since their tracer never leaves.

**Cost.** A thaw can be about 40 ms later if a thread is stuck in the kernel. No debugger can attach to such a thread until its call ends.

**It came back once, for every buffer.** A later change built a path in a `std::string` as it examined a transfer's file. The warden's processes may not allocate, because they have dropped their copy of the agent's heap.
No test noticed: the tests of thaws use a stand-in agent, whose heap is too small to be dropped. The stress test's own script did. The blackout test in `tests/cli/test_drill.py` now has a blocked `write` under a real agent.
