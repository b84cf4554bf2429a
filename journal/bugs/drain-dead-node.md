# A drain of a dead node never ended

Found in 0.4.0 by the model tester `leads`. It waited for the programs of an expelled node. So did a drain typed in an ssh login
inside Keyspan, which waited for its own shell.

**Cause.** A node leaves only by its own word, and the command had no limit.

**Fix.** A node that is silent and expelled is refused, with the advice to forget it. One that falls silent later fails the
command after 30 s. A drain that would wait for its own session is refused before it begins.

**Test.** `test_a_drain_that_cannot_end_fails_with_the_reason` in tests/cli/test_leaving.py.

**Cost.** Nothing measurable.
