# A stop flag on the stack was taken for a constant, so a crash lost pages that a loop never reached

**Found by** the model tester `t4-core`.

**How it showed.** A loop over released pages tested a local atomic, which another thread set to cancel it. The node crashed soon after, and about 450 pages beyond the loop's end gave SIGBUS. With a global flag none did.

**Cause.** [The proof of a loop's writes](../decisions/proving-a-loops-writes.md) took the thread's stack for memory that nobody else changes.

**Fix.** The stack is known only if the thread is alone in its address space, and the stack is private memory. A thread cannot get company without a system call, which ends the proof.

**Test.** `test_a_crash_loses_no_page_that_a_loop_with_a_flag_on_its_stack_left_alone` in `memory.releases`.

**Cost.** In a threaded program, a loop that keeps its counter, bound or pointer on the stack now waits a round trip for each saved page that it overwrites. That is every unoptimised loop. Loops in registers, `memset` and `memcpy` are proven as before. It was not timed.

**A wrong guess.** The first test let a second thread race the loop, and passed without the fix: the loop had always finished. A held page now stops it.

The model tester `b6-later` timed that cost (`threaded-debug-loop-slow`): an unoptimised loop over 16 MB of another node's pages took 1.0 to 1.3 s beside an idle thread, against 0.05 s.
