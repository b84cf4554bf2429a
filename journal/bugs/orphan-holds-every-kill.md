# One unreaped orphan held up every `kill` for a crashed node's pids

**Found by** a model tester, after [ESRCH began to wait for orphans](spread-lost-its-order.md). A debugger on one worker delayed an unrelated `kill` from 2.1 s to 14.5 s.

**Cause.** Each node answered only once all its orphans had gone.

**Fix.** The question names its target, and a node waits only for the workers with that pid or group. It also says whether it has others, and is not asked again if it has none.

**Test.** `test_a_crashed_nodes_worker_is_gone_only_after_its_undo` in `spread.suite`.

**Cost.** Until the first answers are in, each pid has a round of its own. ESRCH for a master no longer means that its workers are gone.
