# `force-council` reported a leader, though none formed

**Found by** the model tester `b3-cluster`, before any release, in the fix of [force-council-does-nothing](force-council-does-nothing.md). It was run within a second of the other voters' death, as a script would.

**Cause.** The old leader had not yet stepped down. It ignored the word, and the command took it for the new one.

**Fix.** If there is a leader when the word is given, the command watches it for 3 s. If it goes, the word is given again, and the command waits for an election as usual.

**Test.** `test_force_council_is_not_misled_by_a_leader_that_has_just_lost_its_voters` in tests/cli/test_recovery.py.

**Cost.** The command takes 3 s when there is a leader.
