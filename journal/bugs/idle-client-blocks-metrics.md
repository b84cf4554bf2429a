# One idle connection held up the metrics for 30 s

**Found by** the model tester `t3-ops`. Three scrapes in a row missed their time-out on a healthy node.

**Cause.** The server has one thread, which waited for a request for its library's default of 30 s.

**Fix.** It waits 2 s. Many such connections still add up.

**Test.** `test_top_and_metrics_count_calls` in tests/cli/test_operating.py now scrapes beside an idle connection.

**Cost.** None.
