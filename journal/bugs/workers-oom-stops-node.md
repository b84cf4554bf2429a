# One spread worker's OOM kill stopped its node's agent

A model tester found this in 0.6.0.

**How it showed.** Under systemd, every program of the node ended.

**Cause.** Spread workers run in the unit's cgroup, and by default systemd stops a service at any OOM kill there.

**Fix.** The unit has `OOMPolicy=continue`.

**Test.** `test_a_workers_death_for_memory_does_not_stop_it` in tests/install/test_package.py, which checks the policy and causes no OOM. It was not run against the old code.

**Cost, and what is left.** No cost is known.
