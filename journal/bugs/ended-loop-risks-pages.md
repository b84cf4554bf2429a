# A handler that ends its process leaves a loop's pages at risk

This is open, as `ended-loop-risks-pages`. It is what [signal-cuts-proof](signal-cuts-proof.md) left.

**What is safe.** An exit gives its threads' unused rights back before it shows (`Releaser::leave`), and so does a release. `memory.ended_loops` crashes the node as soon as the parent has seen a death by a signal, or a handler's `_exit`, and loses nothing.
Until the end shows, nobody can tell a fatal signal from one that has not yet been delivered. That held in 0.6.0 too, so the known issue was worded too widely.

**What is left.** The handler can tell others through a pipe or a file before it ends the process. The test's third case does that, loses pages, and is expected to fail.

| Idea, not built | What stands against it |
|---|---|
| Make no proof beside such a handler | It is exact, but every Fortran program has one, so the customer's sweeps would all be 25 to 50 times slower. |
| Put the shim before the handler, to give the rights back | It needs system calls in a handler that may run in a sandbox or on a small stack, and the tracer for static programs. Only the prover knows which handlers end, and doing it for all would save every page at each tick of a timer. It is the next thing to try. |

A build with [no proofs at all](steered-loop-risks-pages.md) passes that case. It also showed that the case at first failed for the wrong reason: it counted the pages that the loop had really written.
