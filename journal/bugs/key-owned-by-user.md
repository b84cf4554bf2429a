# The agent accepted a cluster key that an ordinary user owned

Found in 0.4.0 by the model tester `ops`. `keyspan keygen` as a user and `sudo mv` leave such a key, and `doctor` passed it.

**Cause.** Only the mode was checked.

**Fix.** The owner must be root too.

**Test.** `test_a_key_that_a_user_owns_is_refused` in tests/cli/test_leaving.py.

**Cost.** Nothing measurable.
