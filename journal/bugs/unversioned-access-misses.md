# A library that was linked without libc passed the shim by

Found by the model tester `b4-clients`, in [an earlier fix](shim-takes-library-names.md). In a library made by plain `ld -shared`, `access("/proc/PID")` called another node's live process dead. It was never released.

**Cause.** Wrappers with common names are exported only under libc's version, and such a library's references name none. The loader cannot tell those from a library's references to its own routine.

**Fix.** The shim can, since only the former are undefined in their library. At start it rebinds each one that is bound to libc, and points libc's table at its wrappers for the rest. That covers every such wrapper.
It points that table at them too if another library is preloaded before it, since that one's `dlsym(RTLD_NEXT)` passed the shim by in the same way.

**A wrong guess.** The first fix also filled calls that were not yet bound, and so [took a plug-in's call](rebind-takes-deep-bound-call.md).

**Tests.** `test_a_library_that_was_linked_without_libc_finds_the_living`: lazy and eager binding, and a pointer in data. Also `test_a_preloaded_wrapper_that_passes_a_call_on_finds_the_living`.

**Cost.** One pass over a program's relocations when it starts. Such a library's constructor may run before that pass, and a sanitizer that is linked into the program still passes those wrappers by.
