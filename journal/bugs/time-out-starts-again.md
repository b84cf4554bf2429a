# A move of a head doubled a time-out

A model tester found this in [the fix for time-outs](time-out-spent-on-the-way.md). No release had it.

**Cause.** A sleeper got up to a second more at each new epoch, since nobody can post during a failover. But a planned move of a head also starts an epoch, in plain use.

**Fix.** The time is added only while some node is suspected. A failover needs a suspicion, which lasts until the node returns or its lease ends.

**Test.** `LateAnswers.OnlyAFailoverLengthensATimeOut`.

**What is left.** A sleeper that was passed over while its own node was suspected still starts its time again. Linux might have served it then, so the call counts as having begun later.
