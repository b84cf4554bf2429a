# One handler spun while another told, and a crash lost unwritten pages

**Found by** a model tester, as a gap in [the fix for handlers that block](blocked-handler-risks-pages.md). One handler only spun. A second, nested in it, published the index of the loop that they had interrupted. A crash then lost over 2,000 pages beyond that index, in 4 runs of 4.

**Cause.** The prover took a jump back for a wait only if the same handler had told somebody.

**Fix.** Any loop in any handler stops proofs. It is found as a cycle, since a jump back may be a tail call. That replaces the rules for endless loops and for jumps after telling.

**Test.** The handler `while (!flag)` in `proofs.claims` failed without the fix. The tester's script now loses no page. A tester then found [two more ways to wait](recursing-handler-risks-pages.md).

**Cost.** A program with a loop in a handler loses its fast writes.
