# ThreadSanitizer put off a handler that it never sees on Linux

Found by a model tester, before [latches](../decisions/latches-before-handlers.md) were released.

**How it showed.** Under the sanitizer, a loop with no calls never ran a handler from `sysv_signal`, which is also what `signal` means in strict C modes.

**Cause.** The shim built that function from the next `sigaction`, which was the sanitizer's. That one runs handlers only in calls that it intercepts. libc's own goes past it.

**Fix.** The shim uses `__sigaction`, as libc does, and resets the action in the same way if the kernel has the guard itself.

**Test.** `test_a_sanitizer_does_not_put_off_a_one_shot_handler_that_it_never_sees_on_linux` in `clients.loaders`.
