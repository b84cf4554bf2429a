# A cluster that was stopped one by one needs the substitutes' logs

A model tester found this in 0.6.0. The wait is open, and the misleading status is fixed.

**How it showed.** The listed machines were stopped first, so their seats passed to others, whose folders were empty at the next start. No council formed. One listed machine advised a forced recovery, two said that the council "is electing a leader", and the rest that none answered.

**Cause.** A recovery needs the logs of most of the last voters (`logs_suffice`). Only the machine with the newest log knows who those were.

**Verdict.** Starting unasked is not safe with what the logs hold. Suppose that the substitutes passed their seats on to newer machines, which joined through a listed one that was still draining, and were then wiped. If the newer ones run behind a cut, the listed machines have the same logs and hear the same replies as here, and would start a second cluster. This was argued, and not built. A cure would have each listed machine record every agent that it lets in, even after it has lost its seat.

**What changed.** The candidate that no voter refuses tells its obstacle to those that it canvassed, and they tell whoever says hello. So every node names the lost logs, or the machines that are awaited. The manual said that only "the council's machines" need their `data_dir`, and now says which those can be.

**Tests.** `Council.EveryNodeSaysWhatTheNewestLogWaitsFor` checks the reasons, and the forced start from an unlisted node. `test_a_cluster_that_was_stopped_one_by_one_starts_with_the_listed_machines_logs` is expected to fail.

**Cost.** After a failed election, each hello gets one small reply.
