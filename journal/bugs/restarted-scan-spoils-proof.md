# A proof took an endless wait for a counted loop

**Found by** a model tester.

**How it showed.** A wait restarted its scan by assigning the struct that held its counter. It never ended, yet a crash lost the 64 pages that follow it.

**Cause.** The search for a loop's counter named a slot of the frame by its offset alone, and missed a wider store that overlapped it.

**Fix.** A slot is followed only if nothing can change its bytes but stores to the whole slot under its own name. Any other gives data, and the lap is surveyed again (`spoilt_slots` in `core/x86/lookahead/termination.cpp`).

**The same kind.** That rule also covers a narrower store, an indexed store to the frame, a push, a slot that is named from both `rsp` and `rbp`, and a counter in a register that passes through a variable whose address a callee has.

**Test.** The last four waits of `waited.c` in `proofs.claims`.

**Cost.** A proof cannot summarize a loop that keeps its counter in the frame and stores to a local array.
