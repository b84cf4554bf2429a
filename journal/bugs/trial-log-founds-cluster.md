# The log of an old trial founded a second cluster

A model tester found this in 0.6.0.

**How it showed.** An unlisted node won the blank listed machines' votes with a trial's log, behind a cut. The side with the data was then turned out.

**Cause.** `logs_suffice` counted only that log's own voters.

**Fix.** An inherited log recovers a council unforced only if a listed machine has one of the same lineage. The first try asked that of every log, which stopped living substitutes from recovering; `LostVotersAreReplacedAndNewcomersStillJoin` showed it.

**Test.** `test_the_logs_of_a_trial_on_other_machines_found_no_cluster` in tests/cli/test_listed_machines.py, which fails on 0.6.0.

**Cost, and what is left.** After a whole restart in which no listed machine has the council's log, an operator must act.
