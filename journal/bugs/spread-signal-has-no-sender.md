# A spread worker sees no sender in some signals from its own node

**Found by** a model tester. This bug is open.

**Cause.** The kernel takes `si_pid` from the sending process. That pid is in use on the node, so no relay can have it.

**Fix.** None. We built a relay that had the pid in a nested pid namespace and signalled its own group, in the belief that the kernel would not translate the number. It does, so the worker saw the relay's other pid. `rt_sigqueueinfo` can name any sender, but not with `SI_USER`, and reaches no group.

**Test.** Two in `spread.streams` are expected to fail.

**Cost.** None.
