# After an agent's stall, a counted sleeper missed its zero

**Found by** the model tester `t-core`, as a regression from [frozen-receiver](frozen-receiver.md). An agent stalled until its programs were
frozen, and a zero passed meanwhile. The sleeper that GETZCNT had counted was never served.

**Cause.** The agent read the offer before its warden's notice of the freeze. It took the frozen thread for a suspended job's, and withdrew its call.

**Fix.** It reads the warden's own flag, before and after it looks at the thread.

**Test.** `test_a_counted_sleeper_sees_a_zero_that_passed_while_its_stalled_node_froze`. **Cost.** None.
