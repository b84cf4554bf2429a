# A program's own seccomp filter killed it

The model tester `t-clients` saw threaded programs call `unshare`. The shim used that call to ask whether there are other threads, at an exit, a `dup2` and every
System V call. Sandboxes commonly forbid it, and one that kills for it killed the program.

The shim now counts the links of `/proc/self/task`. That costs a threaded or static program a `stat` each time. With no `/proc`, a program counts as threaded unless libc says otherwise,
so a stop may not give its `semop` EINTR.

Test: `test_a_program_may_forbid_itself_unshare`.
