# A user could put another's pid in shm_lpid

The exit bell, which the last section is about, [has been deleted](../decisions/held-exits.md), so nothing here is still open.

**Found by** a model [reading the agent's guards](../decisions/guarding-the-agent.md), before 0.4.0.

**How it showed.** A child in a pid namespace of its own took the number of another user's process, and called `shmdt`. The segment's `shm_lpid` then named that process.

**Cause.** A fault names its thread as the thread's own namespace does. The pager took the number for one of the node's, in order to credit a detach to a process that shares the memory through `CLONE_VM`.

**Fix.** It believes the number only if that process has the very address space that faulted, as it already did before binding a space to a process.

**Test.** `test_a_user_cannot_put_another_users_pid_in_shm_lpid` in `tests/guards/test_access.py`, which was an expected failure.

**Cost.** One BPF iterator for each such guest's visit to the pager.

## Left open then

A user can mute the exit bell, which `test_a_user_cannot_mute_the_exit_bell` shows as an expected failure. `SETVAL` needs only the permission that arming the bell needs. A bell for each user would end it, at one system call for each user
whenever the agent looks for deaths. That was not tried.
