# `keyspan run` lost its caller's ambient capabilities

**Found by** the model that fixed [its effective ids](run-changes-credentials.md).

**How it showed.** A service with `AmbientCapabilities=CAP_IPC_LOCK` had no capability inside a node.

**Cause.** The exec of the set-user-ID `keyspan-enter` clears them. It cannot believe an argument, and the inheritable set, which survives, proves nothing: `pam_cap` gives that to users who may not use it freely.

**Fix.** If it has any, `keyspan run` leaves a stopped child that it traces. The kernel allows that only if the tracer has all of the child's capabilities. `keyspan-enter` checks that it is that child's tracer, in one user namespace, and
restores what was claimed, is permitted to the child and is inheritable. Where ptrace is forbidden they are still lost, with a message.

**Tests.** The two about ambient capabilities in `tests/cli/test_run.py`. The second makes false claims.

**Cost.** One fork for a caller with such capabilities.

**Rejected.** A plain child as the proof: a user could start a program with file capabilities as that child.
