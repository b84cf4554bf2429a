# A backlog of costly calls got a healthy node expelled

A rerun of the case of [wake-wide-sleepers](wake-wide-sleepers.md) on busy cores showed it: about one run in three lost a node, with or without the latest changes.

**Cause.** That fix bounded one step. But a `semop` of 500 operations takes 2 ms at each holder, and a node opened every letter that had come, its own included, before it looked at a heartbeat. Thousands of such calls made a turn of seconds. Each suspicion then moved the shard and had the calls sent again, all at once.

**Fix.** A turn opens letters for 10 ms. Others' then wait in a backlog, in order, and the node's own stay in their queue. To the protocols this is a slow network. Pages' letters are still opened as they come, so that a slow reader still holds up their sender. The simulator has bad luck at both places.

**Test.** `test_a_backlog_of_wide_calls` in `guards.stalls`.

**Cost.** Two readings of the clock for each letter.

**What is left** belongs to `user-stalls-agent`. Thousands of threads that make their first call together keep the agent at its door for 0.4 s. One GETNCNT beside 2,500 such sleepers takes 0.3 s, since it tries each one's operations again. The test's first form polled GETNCNT, which got nodes suspected in turn, and failed once in five runs with the fix.

**Wrong guess.** That the latest changes had made the step dearer. The older build failed as often.
