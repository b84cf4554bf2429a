# A loop that another process cuts short leaves unwritten pages at risk

This is [partly fixed, and the rest is an assumption](#verdict).

**The problem.** A node takes the right to write the pages that a thread is bound to write. A debugger or `process_vm_writev` can then change the loop's bound. Until those rights go back, within 200 ms, a crash loses pages that nobody wrote.
The guarantees excuse only a signal and a failed read, so this breaks them. It came up in [the list of what can change private memory](proof-stops-the-clock.md#the-same-kind-again).

**Why it stays.** Neither way needs anything set up before the proof, so no proof can rule it out. Trusting only registers would lose the proofs of unoptimized code, and a debugger can set registers too.
Giving the rights back first would need a hook in the writer, which may run outside Keyspan.

**A trial.** The one exact fix is to make no proofs, which takes one line in `Fetcher::wants_proof`. With it, [the ended loop's](ended-loop-risks-pages.md) test passed; no steered loop was run.
On loopback, 20 steps of `fd3d.f` then took 2.8 s in place of 0.5, and `gain.c` 3.7 s in place of 1.1, in one run each with start-up. A real network adds a round trip for every page.
It was not kept, since it would withdraw all that the manual says of fast writes. So a fix is possible, and that choice is open.

**After the work on handlers.** [That fix](ended-loop-risks-pages.md#a-large-fix-that-was-not-kept) does not reach this bug. The filter could hold `ptrace` and `process_vm_writev` until the target's rights are back, but only for a writer inside Keyspan, and not for `/proc/PID/mem`. That was not built.

## Narrowed: no proof under a debugger
A thread that has any tracer but Keyspan's own now gets no proof. The BPF program that reads its registers also reads its tracer's name.

**Test.** In `memory.ended_loops`, a traced loop stops at a signal, its tracer says so, and the node crashes. Pages were lost before. `noted.c` in `proofs.misses` shows that a static program with a handler keeps its proofs.

**Cost.** Under `gdb` or `strace`, a sweep waits for each saved page.

**What remains** needs nothing to be set up before the proof: `process_vm_writev`, `/proc/PID/mem`, a debugger that attaches in the loop, an asynchronous cancellation, and a handler that another thread sets in the loop. The last two were only in [the journal](signal-cuts-proof.md), and are now in the row. Only the first has a test.

| Attempt | Result |
|---|---|
| Trust every process's memory only as far as a threaded one's | Built, in one line. Eight of the 17 sweeps in `proofs.misses` lost their proofs, five of the six static ones among them. It is not exact either, since it still trusts stack slots and registers. No steered loop was run with it, and it was not kept. |
| Use the hook that ends a silence when another process stores | Read, not built. It is a tracepoint, which cannot hold the writer. |
| Have the writer's shim ask for a save, as a direct write does | Read, not built. A save after the store is too late, since the target can tell first. One before it leaves time for a new proof. So the agent would have to bar the target's proofs, take back its rights and only then answer, which is a new request, and a filter rule for static writers. |

## Verdict
Cancellation and late handlers are fixed, by [latches](../decisions/latches-before-handlers.md). A handler that is set in mid-loop past the shim gets no latch, and stays open as `unseen-handler-risks-pages`. With `ssignal`, a crash lost about 2,000 unwritten pages in both of two runs.
The shim now replaces `ssignal` and `sigvec` too, which were the last ways through the program's own libc. What remains passes that libc by, and none of these was built against it:

| Idea | What stands against it |
|---|---|
| Have the filter report every `rt_sigaction` that the shim has not marked | It is exact. But the shim must call libc's, for the sanitizers, so every program would wait for the tracer to set a handler, and a one-shot handler's action would stay reset meanwhile. |
| A BPF hook on a signal's delivery | It cannot hold the thread. A signal that it sent ahead could be blocked by the handler's mask, and a stop would show. |
| No proofs in a threaded process | It is exact, and makes every OpenMP sweep wait for each page. `pages.prove = false` offers it. |

`process_vm_writev`, `/proc/PID/mem` and a late debugger are not. Their writer may run outside Keyspan, and no hook can hold it. Until it wrote, the thread was bound to write those pages, so a crash an instant earlier would have lost them too.
The guarantees now assume that no process rewrites another's private memory or registers. A cluster that needs more can set `pages.prove = false`.

**Tests.** `test_a_crash_after_a_handler_has_told_loses_no_unwritten_page`, and the test of a steered loop without proofs, in `proofs.handlers`.
