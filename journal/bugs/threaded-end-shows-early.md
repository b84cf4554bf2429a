# A threaded process showed its end before its saves and undo

Found by the model tester `clients`. A worker whose second thread made the calls ended during a cut. `/proc` showed state Z and its child got `PR_SET_PDEATHSIG`, yet a crash then lost its page.

**Cause.** Only one thread was [held](../decisions/held-exits.md). That keeps the files open and the parent waiting. But the first thread's end shows in `/proc`, and any thread's shows to its own children.

**Fix.** Every exit word of an ending process is held. A thread gets a word before it makes a child, and the first caller gives one to the first thread.
Go's and musl's first threads have no robust list, so the shim registers an empty one before they make a second thread. No Go program was tried.

**Test.** `test_no_thread_shows_its_processs_end_during_a_cut`.

**Cost.** A later thread's first `fork` or spawn asks the agent for a slot. Every `clone` and `vfork` of a static program goes by way of the tracer.

**Left.** One thread can give another a word only if that has a robust list like glibc's, and it is empty. So a first thread that has made no call still shows Z early if it holds a robust mutex, or has used one of musl's. A program with its own seccomp filter has no words at all. On Linux 6.12, a thread [with SIGKILL pending](killed-dump-is-not-held.md) passes its word.
The gate cannot help, since only a process's last thread comes to it. In the source of 6.12 we found no other wait in a thread's exit that can be arranged from outside it.
