# A ThreadSanitizer program that handled a signal was killed by the wake signal

**The wake signal is deleted,** and this fix with it: see [held calls](../decisions/held-calls.md).

Found by the model tester `b-clients`. With a timer of 1 ms, a program that looped on `semctl` ended with status 161, or hung.

**Cause.** ThreadSanitizer puts a handler off until its next interceptor. The shim's `clock_gettime` was that one, so the handler ran inside the call, and the mask was then restored without signal 33.

**Fix.** The shim takes that function from libc itself, at no cost. `test_a_thread_sanitizer_runs_no_handler_inside_a_call` shows it.

The shim's string functions had [the same fault](clang-tsan-call-hangs.md).
