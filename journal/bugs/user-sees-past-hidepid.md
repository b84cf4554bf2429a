# A node's /proc ignored hidepid

**Found by** the model that wrote the security page, before 0.4.0.

**How it showed.** On a machine whose `/proc` hides other users' processes, a program under `keyspan run` saw all of its node's, with their arguments.

**Cause.** `keyspan-enter` mounts the node's own `/proc`, and gave it no options.

**Fix.** It copies `hidepid` and `gid` from the caller's mount. That costs one read of the mount table.

**Test.** `test_hidepid_hides_other_users_programs` in `tests/guards/test_missing_guards.py`.

## Still open

A user who names the pid of another node's process still gets its copy, which is that test's expected failure. All of a node's users share one folder of copies, so refusing the request would not hide a copy that its owner had fetched.

These other powers of a user were read again, and not changed. They are `user-takes-all` and `dropped-rights-stay`.

| A user can | Why it stays |
|---|---|
| use up ids, pids, memory or `ftok` records | a user can exhaust ids, pids and memory on one machine too; shares for each user would refuse jobs that Linux runs |
| go on using a slot after dropping privileges | checking `/proc` at each call costs more than the call. Closing such slots from a sweep could end a program that changes its user back just then |
