# Any user can get a privileged userfaultfd

**Found by** the model that wrote the security page, before 0.4.0. **It is still open.**

**How it shows.** Any program on a node can ask the pager for `/dev/userfaultfd`, and make a userfaultfd that also stops the kernel's own accesses. That undoes `vm.unprivileged_userfaultfd = 0`, which is there to make races in the kernel hard to win.

**Cause.** A userfaultfd serves the memory of the process that made it, so the program must make its own. And it must serve the kernel's accesses, since programs pass segments to system calls.

**Test.** `test_a_user_cannot_make_a_privileged_userfaultfd` in `tests/guards/test_missing_guards.py` is expected to fail.

## What was built, and failed

The shim made the kind that any user may have, with `UFFD_USER_MODE_ONLY`, and never asked for the device. Plain stores worked. But `read`, `write`, `fstat` and `futex` all gave EFAULT on a page that was not yet mapped, where the
present build gives Linux's results. Touching the buffer first is no cure: another node can take the page while the call sleeps. So the change was undone.

## What was only weighed

| Way | Why not |
|---|---|
| refuse the userfaultfd's ioctls in the seccomp filter | the program can pass the descriptor, or the device, to a process outside the filter |
| kill a program that takes the device and returns no userfaultfd | it can make two, and an exploit needs milliseconds |
| a BPF security hook on `ioctl` | it would have to judge every process of the machine, and the test machine's kernel [refused such a program](kill-hits-other-node.md) |
| have the tracer inject the calls, so that no program code sees the descriptors | another process of the user takes them meanwhile with `pidfd_getfd` |
| the same, with all threads stopped and the process made undumpable | the best lead. It fails under a debugger, and must also find whoever shares the memory or the descriptor table |
