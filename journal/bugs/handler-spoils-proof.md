# Three handlers that looked harmless ended a proven loop

**Found by** a model tester, who read [the survey of handlers](signal-cuts-proof.md).

**How it showed.** A handler ended a sweep, and a crash then lost about 4,000 of 4,096 pages that nobody wrote.

**Cause.** One handler received a message into the loop's stop flag, and System V calls counted as storing nothing. One set a second handler, which jumped and was never read. One was also SIGSEGV's, and so was excused for SIGALRM too.

**Fix.** A handler that can return after a System V call may change any variable. If a handler calls `signal`, the constant that it passes is read as a handler too. There is no proof if it passes a variable, or calls `sigaction`. The crash handler is excused only for signals that would dump core.

**Test.** `sly.c` in `proofs.claims`.

**Cost.** A process whose handler calls `sigaction` waits once for each saved page that it rewrites.

**Also seen.** The tests' puppet has a SIGBUS handler that jumps, so its fills had stopped being proven, and `memory.page_heads` could time out. It now sets that handler aside during a fill.
