# `keyspan blocked` hid a user's own sleeping process

Found in 0.4.0 by the model tester `guards`. A user whose process slept on another user's queue was told that no call is blocked.

**Cause.** Objects were filtered by owner and creator, together with their sleepers.

**Fix.** A sleeper's record has its user. Of another's object, a user sees their own sleepers, and neither the holders nor the
last user.

**Test.** `test_a_user_sees_their_own_sleepers_on_anothers_object_and_no_more` in tests/cli/test_profile.py.

**Cost.** Nothing measurable.
