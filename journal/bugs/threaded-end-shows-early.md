# A threaded process showed its end before its saves and undo

Found by the model tester `clients`. A worker whose second thread made the calls ended during a cut. `/proc` showed state Z and its child got `PR_SET_PDEATHSIG`, yet a crash then lost its page.

**Cause.** Only one thread was [held](../decisions/held-exits.md). That keeps the files open and the parent waiting. But the first thread's end shows in `/proc`, and any thread's shows to its own children.

**Fix.** Every exit word of an ending process is held. A thread gets a word before it makes a child, and the first caller gives one to the first thread.

**Test.** `test_no_thread_shows_its_processs_end_during_a_cut`.

**Cost.** A later thread's first `fork` or spawn asks the agent for a slot.

**Left.** One thread can give another a word only if that has glibc's robust list, and it is empty. So the first thread of a Go or musl program still shows Z early, unless it has made a call itself.
So does a static program's later thread show its end to its children, if it has made no call.
