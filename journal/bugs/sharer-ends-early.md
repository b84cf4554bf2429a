# A sibling that shared memory ended before its pages were saved

**Found** as a limit of the fixes for [threads](threaded-end-shows-early.md) and for [children that share memory](clone-vm-exit-unsaved.md), whose bugs model testers had found.

**Verdict: narrowed.** One case is fixed, a wider fix was built and not kept, and the rest had no new attempt.

**How it showed.** A process made a child with `CLONE_VM | CLONE_PARENT`, and then attached a segment. A pipe showed that child's end while a save was still held up.

**Cause.** Such a child got an exit word only if its memory had a segment already. Without one, the agent searches its forebears, which misses a sibling, and takes a child with `CLONE_CHILD_SETTID` for one of `fork`.

**Fix.** A child with either flag gets its word even before the first `shmat`.

**Test.** The `elder` cases of `test_no_route_shows_a_sharers_end_before_a_save`, dynamic and static. Both failed without the fix.

**Cost.** Such a `clone` takes about 0.6 ms longer. It took 1.2 KB of the child's stack too, [which a tester overflowed](early-sibling-overflows-stack.md).

## A word for every sharer
That was built first. It passed the same test, and would cover orphans too. But in a program with no System V call at all, a child that had used 16 bytes of its stack then used 1,200, and a `clone` and wait took 834 µs in place of 227.
`clone` is not told the size of the stack, so a small one would overflow in silence. The child also opens descriptors, in a table that it may share. We kept those risks to the children that are sure to need a word.

## What is left
A sharer has no word, and shows its end early unless a forebear has the memory, if it:

- began before the first `shmat` with neither flag, as an orphan or the attacher's own parent may have;
- came from a dynamic program's inline `clone`;
- has a pid namespace or a seccomp filter of its own.

[A few kinds of thread](threaded-end-shows-early.md) have none either. A tracer's exit stop needs no word, but [a kill can end it](robust-mutex-shows-end.md#a-hold-before-the-list-is-read).

**No longer a known issue.** What is left is not fixed, and is now in [the reference](../../docs/reference.md). See [the verdict](../decisions/refuting-known-issues.md), which also names the test of what holds.
