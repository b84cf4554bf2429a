# A program with Clang's AddressSanitizer failed now and then as it ended

Found by the model that fixed [another bug](shim-takes-library-names.md). An empty program ended with "LeakSanitizer has encountered a fatal error" in 1 to 9 runs of 200 on a busy machine, and never on Linux.

**Cause.** The sanitizer opens `/proc/self/maps` by an inline call. The tracer attached whenever the kernel's cache of names could not show that an `open` will not sleep, and that cache often gives EAGAIN.
The sanitizer could then not trace its own program. Our first guess, its inline `wait4`, was wrong: that comes after its work.

**Fix.** A sleep matters only if a handler can end it, so a program without handlers stays untraced. 2,000 runs then passed. `test_an_inline_open_leaves_a_program_without_handlers_untraced` shows it.

**Cost.** One more read of `/proc` at such an `open`.
