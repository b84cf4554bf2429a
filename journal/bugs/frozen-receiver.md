# A suspended job's sleepers took messages and locks

Found by the model tester of calls. With a job's cgroup frozen, its `msgrcv` took a message and its `semop` a lock, and GETNCNT counted it.

## Cause
A stop was known only by state T or t. A frozen thread shows S.

## Fix
The probe also reads where a sleeping thread waits. A frozen one is withdrawn, and calls again when it is thawed. During the node's own freeze
sleepers keep their places, as before. The cgroup's `frozen` flag was not used: finding a thread's cgroup takes a global lock on some kernels,
and v1 has another file.

## Test
`test_a_frozen_sleeper_takes_nothing_until_it_is_thawed` in `tests/clients/test_ends.py`. The v1 freezer was not run.

## Cost, and what is left
One more file of `/proc` is read for each claim by a sleeping thread. The kernel hides that file's answer until the thread has left its run
queue, so one that has only just been frozen can still claim. A thawed `semop` may go on sleeping, where Linux gives EINTR.
