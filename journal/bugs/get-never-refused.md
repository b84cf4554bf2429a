# A creation over the limit was neither granted nor refused

**Found by** the model tester `t-core`, as a regression from [false-enospc](false-enospc.md). Beside workers that kept replacing small
segments, a `shmget` that could never fit took 2 to 15 s to give ENOSPC.

**Cause.** Objects that live for less than two surveys count in the census's upper bound and never in its lower one.

**Fix.** While a creator counts for a second time, the census grants nothing to others. The bounds then meet. Those who waited go on as soon
as that count ends, or its node is suspected. Those who counted could still [starve each other](counters-starve-each-other.md).

**Test.** `Registry.ACreationThatCannotFitIsRefusedWhileOthersComeAndGo`.

**Cost.** Near a limit, a creation can wait for another's surveys.
