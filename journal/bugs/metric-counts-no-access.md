# `lost_page_faults_total` rose with no access

Found in 0.4.0 by the model tester `operator`. After a process had survived a SIGBUS, the counter rose by 640 a second.

**Cause.** It counted the agent's own attempts to replace the poison. So did the counter of refusals for memory.

**Fix.** Both count only a thread's faults.

**Test.** `test_lost_pages_stay_listed_until_cleared_and_orphans_are_freed_once_detached` in tests/cli/test_recovery.py.

**Cost.** Nothing measurable.
