# A handler jumped out of a loop whose pages were already at risk

**Found by** a model tester.

**How it showed.** An alarm's handler called `siglongjmp` at about page 50 of 4,096. A crash then lost the rest, which nobody wrote. The guarantee had been worded to allow that.

**Cause.** The prover took `longjmp` in a handler for the end of the process. For a handler that it could not follow, it only stopped trusting variables.

**Fix.** There is no proof unless every handler is seen to return or to end the process (`core/x86/lookahead/handlers.cpp`). A jump, `setcontext`, a throw, a change to the saved registers, an indirect call, or a call into a library other than libc and libm ends the proof before it starts.

A signal can also take a thread out of one page's fault, [whose right then came late](given-up-write-loses-page.md). The thread's next System V call now withdraws that request, and a release waits for the answer. `faults.sweeps_under_random_faults` and its kin excuse such pages no longer.

**Tests.** `jumped.c` in `proofs.claims`, and `AWriteThatASignalBrokeOffPutsNoPageAtRiskAfterItsThreadsRelease` in `unit.pages`.

**Cost.** A process with such a handler waits once for each saved page that it rewrites, which is 25 to 50 times slower for a sweep. Expect that of interpreters such as Python, and of a static program whose handler calls `printf` or `exit`.

| Idea | Why not |
|---|---|
| Give the rights back when a BPF hook sees the signal | The thread runs on meanwhile, and can tell others before the shard has heard. |
| Put the shim before each handler, to wait for that | Static programs would need the tracer for it, and a fast timer would save every page at each tick. |

**What was left** became [`ended-loop-risks-pages`](ended-loop-risks-pages.md), which was fixed later. A proof was still made beside a handler that ends the process, and beside a crash handler (that of SIGSEGV) which is not seen to jump, since every Fortran program has one. It also cannot foresee a fatal signal, an asynchronous cancellation, or a handler that another thread sets later.
