# `keyspan run` and `shmdt` returned with pages unsaved

**Found by** the model tester `pages`. It very probably explains the page that `memory.budget` lost in a run of 0.4.0.

**How it showed.** A program filled 16,896 pages and exited, `keyspan run` returned 0, and the node crashed. In 11 of 13 crashes, 1,280 to 3,328 of the pages written first were lost.

**Cause.** An exit or a detach only started the saves. `keyspan run` and `shmdt` waited for the undo and the attach count, and for no page.

**Fix.** Both are releases (`Cache::release`), which follow the settling of deaths, since saves wait for that. `shmdt` releases before it unmaps, because others can see the detach at once, and again afterwards.
Without strict saves they wait for what processes wrote before they left their segments.

**Test.** `tests/memory/test_releases.py` makes each kind of release beside another process that keeps writing, counts the saves, and crashes the node.

**Cost.** Both take as long as the node's unsaved pages take to save, and wait while a shard of those pages is unreachable. `shmdt` has one more exchange with the agent.

**Left as it is.** A dead process's undo, and `wait`, can show its end before its pages are safe. A save must wait for the undo, since a saved page may show that its writer has died.
