# The shim's new wrappers took names from a program's libraries

Found by the model tester `b-clients`, in [an earlier fix](handler-runs-inside-call.md). A library with a global variable `sigset` died of SIGSEGV, and so did one that builds `sigaction` from `__sigaction`.

**Cause.** The preloaded function won the search for the variable. And the shim's `__sigaction` called the next `sigaction`, which was the library's again.

**Fix.** `signal` and its kin, `dup`, `remove`, `unlink` and `splice` are exported only under libc's version, which a library's reference to its own name does not match. Each
signal wrapper calls its own namesake. `test_a_library_may_define_names_that_the_shim_has` shows it.

**Cost.** `dlsym` may find libc's own function for those names.

**Left.** Older wrappers, such as `read`, `wait` and `send`, still win over a library's variable.
