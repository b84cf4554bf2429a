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

## A fix that is built, but not merged
The branch `tripwires` puts the shim's guard before every handler, those of faults too. The guard stores to a page for its signal. Before the agent uses a proof, it write-protects the pages of the handlers that make any call, and of the crash handler.
The store then waits until the process's rights are back. That needs no system call in the handler, and a handler that only counts ticks costs nothing. If such a handler has no guard, there is no proof.

Four crash tests, dynamic and static, fail on 0.6.0 and pass there. A static program with gfortran's handler loses its proofs: 20 steps of `fd3d.f` took 2.5 s in place of 0.3.
A full run of an earlier state failed in three suites of `guards`, whose client did not map the new pages, in `proofs.misses`, and in the manual's test. Those are mended. The final state has had no full run and no tester, and no JVM, Go program or stack overflow was tried on purpose.
It leaves a handler that another thread sets unseen after the proof, and the one page of a store that a signal breaks off.

**Also found.** The Fortran kernels have a C main program, so no test of proofs has gfortran's crash handler. The survey takes that handler for one that jumps. So a real Fortran program has no proofs now unless it is built with `-fno-backtrace`, and takes 2.5 s where 0.6.0 took 0.3.
That was measured on the branch before it stopped reading the crash handler, which gives dynamic programs their proofs back.
