# A stop waited for ever for a turn that the council could not give

**Found by** the model tester `b3-cluster`, before any release, in the fix of [stops-give-up-together](stops-give-up-together.md). Eight of nine machines lost power during a drain, and only the voters returned.
The survivor's stop never gave up, so it could not shut down.

**Cause.** A stop waited for its turn while there was a leader and the map showed no silent holder. A leader that waits for missing machines changes no map and gives no turn.

**Fix.** It waits only while its node serves, which takes a lease, and so a council that is at work.

**Test.** The part `behind_a_council_that_waits` of `test_a_stop_waits_while_bytes_move_and_fails_when_none_do` in tests/cli/test_leaving.py.

**Cost.** A node that has not served for 30 s stops without waiting for its turn.
