# Closing every descriptor broke another thread's `shmat`

**Found by** a model tester. The program ended with status 125, and the message blamed the agent. Our own loop also got a false EINVAL, and two other such messages.

**Cause.** An attach uses a socket in the program's table for several requests. So does the fetch of a new call file. The shim took the loss of that socket for the agent's.

**Fix.** The shim starts again when its socket turns out to be closed. The agent already takes back an attach whose connection has gone.

A thread's first call is repeated in the same way. It also receives two descriptors, and starts again if either was closed before it had mapped them. One of them can get the number of the socket that was just closed, so the shim does not close that number again.

**A second fix.** If the closing thread at once opened another file under the same number, the shim used and closed that file. `close`, `closefrom` and `close_range` now wait until the shim has no descriptor open, as `dup2` does.
That costs a threaded program one `fcntl` for each `close`, and a close of a close-on-exec descriptor waits for another thread's `shmat`. The tests are `meddler reopen` and `meddler each`.

**What is left.** Closes that the shim does not see. The tracer would have to stop a static program at each one.

**Test.** `test_calls_outlast_a_thread_that_keeps_closing_every_descriptor` in `clients.held_calls`.

## A closed connection that looked open

The test then failed once in about 25 runs on overloaded cores, with "the agent hung up". The shim judged that its connection was open if that number still had `FD_CLOEXEC`. But when the close fell inside the ioctl that makes the userfaultfd, the userfaultfd got the connection's number. That ioctl comes once in a process's life, so the test had one chance in each run.

A request that fails with ENOTSOCK or EBADF now counts as closed, and the attach starts again. `meddler fresh` aims a close at the first attach of each of 30 processes. It failed in 25 of 25 runs before the fix, and in none of more than 80 after it.

Asking the descriptor for its socket type was set aside. Under a filter that refuses `getsockopt`, each failed `shmat` would have been repeated for ever.

**No longer a known issue.** What is left is not fixed, and is now in [the reference](../../docs/reference.md). See [the verdict](../decisions/refuting-known-issues.md), which also names the test of what holds.

## The search for network files closed the program's file

`meddler reopen` failed once in a run of all the tests: the program's own descriptor had been closed.

**Cause.** A process's first release lists its descriptors and mappings, to find network files. That may wait for a file's server, so closing calls did not wait for it, and nothing kept them from its two descriptors either.
If a thread closed one and opened a file, the shim read that file and closed it. The test's first `shmdt` is its first release, so it had one chance in each run. No release had this bug.

**Fix.** Such a descriptor is a `SparedDescriptor`. Closing calls wait while it is opened or closed, and leave it out in between. Flushing a mapped file and `pread` of a forwarded one had the same flaw, and use it too.

**Test.** `meddler release` aims a close at the first post of each of 100 processes. It failed 10 runs of 10 before the fix, and none of 10 after it. A shortened `reopen` and `each` failed 33 of 800 runs before, and none after.
