# A handler that waited by recursion kept its proofs

**Found by** a model tester, as a gap in [the fix for handlers that loop](two-handlers-risk-pages.md). A handler waited by recursion, or told and then overflowed its stack. A crash lost 512 to 2,303 pages that the interrupted loop never wrote, in 3 runs of 3 for each way.

**Cause.** A call made no edge in the graph in which the prover looks for cycles.

**Fix.** It does now. No tester has attacked this fix.

**Test.** The handler that calls itself, in `proofs.claims`, failed without the fix. The tester's three recursive handlers now lose no such page.

**Cost.** A recursive handler costs its program the fast writes.

## What is left

A handler's fault repeats for ever if the fault's own handler just returns, and the prover saw no loop in that. The tester lost 1,535 pages so. That was `faulting-handler-risks-pages`.
It is fixed by [latches](../decisions/latches-before-handlers.md): a crash handler's latch is never left open for a proof, and there is no proof beside one that has no latch. The tests are `refault` in `proofs.handlers`, and `test_nothing_is_claimed_beside_a_handler_whose_fault_can_repeat_for_ever`.
