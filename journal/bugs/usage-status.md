# `doctor` and `keyspand` ended with 109 on bad usage

Found in 0.4.0 by the model tester `operator`. The manual gives 2 and 78, and the unit restarted an agent with a wrong option for
ever.

**Cause.** They returned the option parser's own code.

**Fix.** All four programs answer through `admin/usage.h`.

**Test.** `test_bad_usage_gives_the_documented_status` in tests/cli/test_leaving.py.

**Cost.** Nothing measurable.
