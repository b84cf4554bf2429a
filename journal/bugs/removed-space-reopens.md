# A removed space gave ENOENT and ENOSPC after `accept-loss`

Found in 0.4.0 by the model tester `leads`. Programs in a removed space should get EIDRM for every key. A tenth of the keys
answered as if the space were open.

**Cause.** A shard that is born again has forgotten which spaces it had closed.

**Fix.** Its first job for its keeper is to fetch the removed ranges from the directory. That takes two round trips. At first a
look-up in a removed space could give ENOENT meanwhile. Now the shard holds all look-ups outside the default space until it knows.

**Test.** `Spaces.AShardThatIsBornAgainLearnsWhichAreRemoved` in unit.sysv.

**Cost.** Nothing measurable.
