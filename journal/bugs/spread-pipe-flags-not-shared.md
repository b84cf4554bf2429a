# `O_NONBLOCK` on a forwarded pipe was the worker's alone

**Found by** reading. A worker's read gave EAGAIN after its master had made their pipe blocking again.

**Cause.** The flag was copied to the local pipe at the start.

**Fix.** `F_GETFL`, `F_SETFL` and `FIONBIO` are made on the real file, and each attempt's answer says whether that blocks. A pipe that was opened again keeps its own flags, and is known by `O_LARGEFILE`.

**Test.** `test_all_who_inherit_a_pipe_share_its_flags` in `spread.pipes`.

**Cost.** Those three calls are held on every descriptor.

**What is left,** by reading. The tracer judges by the local flag whether a handler may end a call. After another process has cleared the real one, a read is restarted where Linux gives EINTR.

**A model tester found a fault in the fix** (spread-terminal-turns-nonblocking). Node.js took its terminal for a pipe and made it nonblocking for everyone. A terminal's flags are now the worker's own again.
