# `keyspan drain ""` drained the local node

Found in 0.4.0 by the model tester `leads`. A script with an unset variable stopped the machine that it ran on.

**Cause.** An empty name stood for no name.

**Fix.** The name is optional, and an empty one is a usage error.

**Test.** `test_a_drain_that_cannot_end_fails_with_the_reason` in tests/cli/test_leaving.py.

**Cost.** Nothing measurable.
