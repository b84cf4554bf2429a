# Former voters aborted after a recovery from old logs

A model tester found this in 0.6.0.

**How it showed.** They failed a check as they were seated again.

**Cause.** The recovery reused terms and indexes, so their dropped branch seemed to match.

**Fix.** A learner disowns its log at each new leader's first message, and takes a snapshot.

**Test.** `FormerVotersDropABranchThatOldLogsHaveReplaced`. It was not run against the old code.

**Cost, and what is left.** Each seating sends one snapshot.
