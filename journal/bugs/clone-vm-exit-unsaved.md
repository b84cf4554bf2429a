# A child that shared its parent's memory was reaped before its pages were saved

Found by the model tester `pages`. A child of `vfork` or `CLONE_VM` filled 64 pages and was reaped, and a crash lost them all.

**Cause.** An exit saved pages only for the memory's one owner, or for a process with undo. Such a child writes without a fault, so the agent may never have heard of it.

**Fix.** At the gate its memory has gone, and nothing shows whose it was. So the exit of any process with no memory of its own on record saves for each forebear with segments, up to the last `exec`.

**Test.** `test_a_child_that_shares_its_parents_memory_is_not_reaped_before_a_save`, strict and lazy.

**Cost.** One BPF run and a read of `/proc` for each generation, at the exit of a process that has not called `exec`.

**A bug from the fix.** The model tester `memory` found that a helper which was forked before the attach waited too, and so held its node's exits during a cut. A child of glibc's `fork` is now known by its `CLONE_CHILD_SETTID`, and does not wait (`test_a_child_from_before_an_attach_does_not_wait_for_its_parents_save`). One of musl's `fork` still does.

## The return of `vfork`, and sharers that are no descendants

The kernel resumes the parent of `vfork` before the gate. And the search missed a child with `CLONE_PARENT`, an orphan, and one with both `CLONE_VM` and `CLONE_CHILD_SETTID`.

**Fix.** In a process with segments, `vfork` makes a release before it returns. Any other `CLONE_VM` child gets an exit word before its first instruction. It is held there with its memory, so the agent sees whose that is.
A word for the child of `vfork` was not built, since each spawn would then ask for a slot too.

**Test.** `test_no_route_shows_a_sharers_end_before_a_save`. All its eight cases failed without the fix.

**Cost.** Such a `vfork` waits as any release does, during a cut or beside a pinned page. So does a static program's `posix_spawn`. The `exec` of a forked child already did.

**Left.** A sharer has no word if it was made before its memory's first `shmat`, by a dynamic program's inline `clone`, in a pid namespace of its own, or under a program's own seccomp filter. Only the search for forebears covers those. The first case was [narrowed later](sharer-ends-early.md).
