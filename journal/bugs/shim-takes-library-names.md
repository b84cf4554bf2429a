# The shim's new wrappers took names from a program's libraries

Found by the model tester `b-clients`, in [an earlier fix](handler-runs-inside-call.md). A library with a global variable `sigset` died of SIGSEGV, and so did one that builds `sigaction` from `__sigaction`.

**Cause.** The preloaded function won the search for the variable. And the shim's `__sigaction` called the next `sigaction`, which was the library's again.

**Fix.** `signal` and its kin, `dup`, `remove`, `unlink` and `splice` are exported only under libc's version, which a library's reference to its own name does not match. Each
signal wrapper calls its own namesake. `test_a_library_may_define_names_that_the_shim_has` shows it.

**Cost.** `dlsym` may find libc's own function for those names.

## Older wrappers
The model tester `t3-clients` found that a Fortran library's own routine `wait` silently never ran. So `wait`, `send`, `kill`, `access`, `flock`, `system` and `clone` now have libc's version too
(`test_a_library_keeps_what_it_calls_by_a_common_word`). A sanitizer that wraps one of them now passes the shim by: its `wait` does not wait for the homes, and its zero-copy `send` lends a segment's pages.

## Names that cannot have a version
The other wrappers, such as `read`, `write`, `open` and `stat`, win the loader's search. With `read` versioned, a program with Clang's AddressSanitizer read a dead process's `/proc` entry as alive, so that was undone.
Sanitizers and tools like fakeroot find the next function with `dlsym`, and the loader shows `dlsym` no symbol that it hides from a library's own references.

So the shim gives those names back as it starts (`host/shim/loader/own_names.cpp`). If a library that comes before libc has a variable by any of the shim's names, or a routine of its own called `read`, `write`, `open`, `stat` or `mmap`, every reference that was not linked to libc's is bound to it again.
The shim's own wrappers pass such a definition over. `test_a_program_reaches_its_librarys_names_too` shows both.

A routine counts as the library's own unless the library imports `dlsym`, `dlvsym` or libc's inner name for it. Then it is taken for a wrapper, as a sanitizer's is, and stays behind the shim's. Nothing tells the two apart in such a library, and to refuse it would end every sanitized program.
That is what is left, with a use in a library's constructor, which runs before the shim's.
