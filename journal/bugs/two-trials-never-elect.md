# Two trial machines in one council said for ever that it was electing a leader

**Found by** the model tester `t4-ops`. Two machines had each run as a cluster of one, and were then listed in a council of three. Nothing suggested `force-council`, which cures it.

**Cause.** Their logs are of two clusters, and only an operator may choose between those. The reason that `status` gives had no words for that.

**Fix.** A voter that is canvassed with a rival log says so, with the remedy. The refusal itself is right, since either cluster may live on beyond a cut.

**Test.** `test_two_trials_in_one_council_say_what_they_wait_for` in tests/cli/test_listed_machines.py.

**Cost.** None.
