# The shim's new wrappers took names from a program's libraries

Found by the model tester `b-clients`, in [an earlier fix](handler-runs-inside-call.md). A library with a global variable `sigset` died of SIGSEGV, and so did one that builds `sigaction` from `__sigaction`.

**Cause.** The preloaded function won the search for the variable. And the shim's `__sigaction` called the next `sigaction`, which was the library's again.

**Fix.** `signal` and its kin, `dup`, `remove`, `unlink` and `splice` are exported only under libc's version, which a library's reference to its own name does not match. Each
signal wrapper calls its own namesake. `test_a_library_may_define_names_that_the_shim_has` shows it.

**Cost.** `dlsym` may find libc's own function for those names.

## Older wrappers
The model tester `t3-clients` found that a Fortran library's own routine `wait` silently never ran. So `wait`, `send`, `kill`, `access`, `flock`, `system` and `clone` now have libc's version too
(`test_a_library_keeps_what_it_calls_by_a_common_word`). A sanitizer that wraps one of them now passes the shim by: its `wait` does not wait for the homes, and its zero-copy `send` lends a segment's pages.

## Still open: shim-takes-library-names
The other wrappers, such as `read`, `write`, `open` and `stat`, still win. With `read` versioned, a program with Clang's AddressSanitizer read a dead process's `/proc` entry as alive, so that was undone.
Sanitizers and tools like fakeroot find the next function with `dlsym`, and the loader shows `dlsym` no symbol that it hides from a library's own references.
