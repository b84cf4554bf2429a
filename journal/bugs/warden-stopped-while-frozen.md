# A warden that was stopped during a freeze left its programs frozen for ever

**Found by** the model tester `cluster`, in 0.4.0.

**How it showed.** After an outage of 4 s in which the warden got SIGSTOP, the node showed as up, its programs never ran again, and their locks never passed on.

**Cause.** The fence is off while the programs are frozen, so nothing ended a stopped warden. The agent went on renewing the lease, and never checked that a thaw followed.

**Fix.** At each renewal the agent looks whether the programs are frozen though their lease is good. Once that has lasted a whole lease, it kills them, as the fence would have. A lapse of the lease starts the count again,
so the agent's own stall cannot be taken for the warden's.

**Test.** `test_programs_that_a_stopped_warden_cannot_thaw_are_killed` in `tests/cli/test_warden.py`.

**Cost.** None measurable: two loads at each renewal.
