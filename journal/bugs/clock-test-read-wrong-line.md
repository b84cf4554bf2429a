# The test of jumping clocks read the wrong line of a log

`test_wall_clocks_jump` failed in 1 run of 12 on overloaded cores: the leader seemed to have logged an expulsion in the true year.

**Cause.** The test was wrong. It took the first line with "is expelled". If most nodes stalled as the cluster started, that was "most nodes are silent, so none is expelled for 60 s", from before any jump.

**Fix.** It takes the line that expels the crashed node.

**A wrong guess.** That libfaketime leaks the true time among threads. A small program with two threads never saw that.
