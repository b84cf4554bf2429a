# `make` failed to link on some machines that also have LLVM 14

**How it showed.** On a fresh benchmark machine, `make` stopped with undefined references in `keyspan-doctor`. The same commit built on another machine of the same image.

**Cause.** The optimised agent's libraries hold Clang 19's bitcode. `ar` indexes it through the plugins in `/usr/lib/bfd-plugins`, and tries them in an order that comes from the folder's, which differs between file systems.
If LLVM 14's plugin is tried first, it cannot read the bitcode. `ar` then prints a complaint, leaves those symbols out of the index, and succeeds. Debian 12's `clang` package installs that plugin.

**Fix.** `cmake/optimised.cmake` gives `ar` and `ranlib` the compiler's own plugin.

**Test.** In a mount namespace, the folder was filled in each order. Without the fix, one of the two orders of 14 and 19 lost the index, and so did two of the six orders of 14, 19 and 22.
In one such order, all 24 libraries came out wrong without the fix. With it, each had the same bytes as in a good build. No test in CI covers it.
