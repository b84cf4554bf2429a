# A stop ended every object while another agent waited to join

A model tester found this in 0.6.0.

**How it showed.** Of three machines two were stopped, one was started again, and the third was stopped, with status 0.

**Cause.** Only members of the map could count as staying.

**Fix.** When no member stays, the stopping agent calls the roll at every listed address, and at those of all members and applicants that it has known. An agent that answers keeps it waiting. The end of the objects is logged. Listening alone would miss an unlisted agent, which speaks only to listed addresses.

**Test.** `test_the_last_copies_stay_for_an_agent_that_waits_to_join` in tests/cli/test_waiting_stops.py, which fails on 0.6.0, and `ARollCallFindsAFormerMemberThatCannotJoin`.

**Cost, and what is left.** The last stop takes at least five roll calls, a second apart. An agent at an address that it never knew cannot be found.
