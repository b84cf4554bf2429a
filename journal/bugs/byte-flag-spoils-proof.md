# A proof took the first lap's flag for every lap's

**Found by** a model tester.

**How it showed.** A loop with a `bool first`, built with `gcc -Os`, claimed pages that it never writes. A crash lost 61 of 64 released pages.

**Cause.** The runner remembers the low byte of a register that is otherwise unknown, outside its `State`. A summary began with that byte still set. The first pass changed no state, so it counted as a fixed point.

**Fix.** A summary forgets the byte wherever it takes up a state, and as it ends.

**Test.** `flagged.c` in `proofs.claims`. Two hand-written assembly versions passed without the fix, for a reason that was not found, so the test keeps the compiler's own shape.

**Cost.** None that was seen.
