# A program with Clang's AddressSanitizer and a signal handler fails as it ends

Found by the model tester `b4-clients`, as the rest of [leak-sanitizer-fails-at-times](leak-sanitizer-fails-at-times.md). With a SIGINT handler and no IPC, 200 of 200 runs ended with LeakSanitizer's fatal error.

**Cause.** The sanitizer makes inline system calls, which wait in Keyspan's filter. A handler could end that wait with EINTR, which only a tracer can put right. So the program is traced, and the sanitizer cannot trace it too.

**Still open, and not tried.** Left untraced, any program with inline calls could get a false EINTR. `ASAN_OPTIONS=detect_leaks=0` leaves out the part that fails.

**Test.** `test_an_inline_open_leaves_a_program_with_a_handler_untraced`, an expected failure.
