# A drain came back after another node had called it off

A model tester found this in 0.6.0.

**How it showed.** It began and ended five times a second.

**Cause.** A request was dropped only if the map showed it settled at a resend.

**Fix.** Requests to drain or to cancel are dropped at the map that settles them.

**Test.** `ADrainThatAnotherNodeCallsOffAtOnceStaysOff`. It was not run against the old code.

**Cost, and what is left.** An asker that is cut off, and misses both maps, still asks again.
