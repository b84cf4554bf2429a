# A library that was linked without libc passed the shim by

Found by the model tester `b4-clients`, in [an earlier fix](shim-takes-library-names.md). In a library made by plain `ld -shared`, `access("/proc/PID")` called another node's live process dead. It was never released.

**Cause.** Wrappers with common names are exported only under libc's version, and such a library's references name none. The loader cannot tell those from a library's references to its own routine.

**Fix.** The shim can, since only the former are undefined in their library. At start it rebinds each of them that leads to libc. That covers every such wrapper. Libraries that are opened later already found them in libc's table.

**Test.** `test_a_library_that_was_linked_without_libc_finds_the_living`: lazy and eager binding, and a pointer in data.

**Cost.** One pass over a program's relocations when it starts. Such a library's constructor may run before that pass.
