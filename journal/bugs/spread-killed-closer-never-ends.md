# A runner that was killed in a close never ended

**Found by** a model tester, in [the fix for a runner that hung unprovoked](spread-sendfile-dup2-wedges-runner.md). It took `sendfile`, a tight loop of `dup2` and SIGKILL for the runner itself: 8 of 20 killed runners. Killing workers, the agent or a node left none of 60 stuck. This bug is open, in the row `spread-dup2-reads-zeros`, and has no test of its own. The fix stays, since the old hang needed no kill.

**Cause.** The thread that closes wrong copies shares the runner's descriptors. So it keeps /dev/fuse open while it waits for the dead first thread to answer its flush.

**Untried.** Give that thread a descriptor table without /dev/fuse, as the copier has.
