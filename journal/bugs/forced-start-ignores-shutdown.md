# A forced start resumed a cluster that had been shut down

A model tester found this in 0.6.0.

**How it showed.** Most shards were lost, and an old program ran on.

**Cause.** A forced recovery skipped the voters' notes of the shutdown.

**Fix.** It heeds them.

**Test.** `test_nor_has_one_that_must_be_forced_since_a_missed_node_is_gone` in tests/cli/test_late_stops.py, which fails on 0.6.0.

**Cost, and what is left.** No cost is known.
