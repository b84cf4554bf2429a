# Following the manual into the code

A model tester that had read none of `src` followed the three walks of the [architecture page](../../docs/architecture.md). It had seen a list of folder names. It first opened only the files that the page names, and counted each search that it then needed as a stumble.
It read the main files of a call whole, and the others by their header comments and function names.

Every named path existed, and each walk led to the right files. None could be followed from end to end without a search.

| Walk | Where it stumbled |
|---|---|
| a semop | The walk began below the function `semop`. The name then vanishes, since the code says `Operate`. The caller never mentions the router, nor the replica the object table: `ShardPort`, `Machine` and `home/table` lay between, unnamed. Results return as *notices*, a word that the page lacked. |
| a blocked msgrcv | The step that makes the offer named no file, and neither did the receipts. The check that the thread still waits is in the dispatcher, though the page named only the caller. *Lapse* and *assured* were used without a meaning, and *preview* was explained only for pages. |
| a write and its release | This was the hardest. Nothing said what joins a waiting call to the pages, or which file decides that a call is a release. The saver was said to write-protect, but does not have the word: that is done four files on, in `io_holds`. No step mapped the page. |

The page now names these. The guarantees used *shard*, *council*, *lease*, *expelled* and *undo* with no explanation and no link to the glossary, and now begin with them.
Their hardest sentence was "They would take copies from a time when they were the whole cluster for a reboot". No second reader has tried the new text.

## Changed tests of calls, ends and undo

The same tester then compared these with the tests that they replaced.

| Test | Verdict |
|---|---|
| `inquiries_test.py` | It is stricter. A dead holder may be counted only until its node is suspected, and only if its agent is gone. |
| a stop during `shmat` | It now demands the hold, but tried only a process's second attach of a segment. The first is tried again. It also failed about 1 run in 8, when the stop came while the pager was still preparing the attach. In 23 such stops, no attach was counted. The test now demands that, and goes on until a stop meets the hold. |
| `ACrashedHoldersUndoGoesBeforeThatOfALaterExit` | Its exit became a held one, which never delays the node's other calls, so its check of that could no longer fail. A new case has the exit that is not held. That one delayed them until it was overdue, and the case allowed that much. Such an end is now confirmed at once, and the case allows no delay. |
| `hand-over-takes-four-hops` | It allows a hop more for a lock whose sleeper has long been silent, [by design](../decisions/dead-sleepers.md). The old bound holds for a new sleeper. A second model reader found that its result was no longer checked, and restored that. |
| `firm-offer-to-a-dead-node-is-taken-back` | It is stricter. Its old case went to `lock-passes-a-dead-sleeper` with a tighter deadline, but without the final value, which is checked again. |
| `CallsOnASlowNetworkGetThroughAndSoonGoOnlyOnce` | The old case keeps its bound. Only the new one, with an alarm, has a looser one. |
| `ignored_signals_disturb_no_thread` | Starting the signals later was right. But the cue was a `semop`, so the main thread's first call no longer met them. The cue is now a socket. |
| the killed holders in `test_drill.py` | It is stricter: an expected failure became two plain cases. |
