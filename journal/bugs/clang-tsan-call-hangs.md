# A threaded program with Clang's ThreadSanitizer hung in a call

Found by the model tester `b-clients`. Two threads looped on `semtimedop`, `shmat` and `shmdt` while the first signalled them. 8 of 14 runs hung.

**Cause.** As [before](tsan-program-dies-of-wake.md), the sanitizer ran a handler that it had put off inside a call, this time in its `memmove` or `memset`, which the shim imported. The first fix mended one import, and not the kind.

**Fix.** The preloaded shim uses the resident one's own string functions (`shim/runtime/strings.cpp`). That copy links without libc, so these are all that a call needs. 0 of 14 runs hang.

**Test.** `test_a_call_runs_none_of_the_programs_string_functions`, whose program defines them as a sanitizer does.

**Cost.** Copies use `rep movsb`, as a static program's do. It was not measured.
