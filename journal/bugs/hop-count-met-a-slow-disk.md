# A count of hops failed for one seed in 250

**Found by** us, while changing the order of sleepers. `move-stalls-one-call-briefly` failed for 12 seeds of 3,000, so any change of protocol could deal CI a failing one.

**Cause.** One write in fifty to a simulated disk takes 10 to 500 ms. If that befell two voters as they committed a move, the scenario counted their wait as up to 57 hops.

**Fix.** The test was wrong, and its disks no longer stall. Its bounds and seeds are unchanged. Seeds 1 to 4,000 pass, where 3 of the first 1,000 had failed.

**Cost.** None. Random runs still move shards beside slow disks.
