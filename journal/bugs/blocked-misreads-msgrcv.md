# `keyspan blocked` showed a MSG_EXCEPT receiver as waiting for the type that it refuses

Found in 0.4.0 by the model tester `operator`. It was grouped with those that did wait for that type. A negative type read as
"type -5".

**Cause.** A sleeper's record had the type, and no flag.

**Fix.** It has `except`, and the text says "any type but 5" or "type 5 or lower".

**Test.** `test_blocked_tells_the_ways_of_receiving_apart` in tests/cli/test_profile.py.

**Cost.** Nothing measurable.
