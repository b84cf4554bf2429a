# A stream of killed receivers stalled their node's other calls

**Found by** the model tester `b4-core`, in [our own fix](dead-sleeper-blocks-healthy-sets.md). It was never released.

**How it showed.** 900 workers asleep in `msgrcv` were killed 3 ms apart, on a network with a delay of 3 ms. A bystander's `semop` on a private set took 1.1 to 1.4 s, against 0.1 s before.

**Cause.** The barrier holds a call behind every fresh end with a lower number, and so needs numbers that only rise. We filed a dead receiver's end under its receive's old number. A call that was already held then waited for each later death too.

**Fix.** The end gets a new number.

**Test.** `Withdrawal.ACallWaitsForNoReceiverThatDiesAfterIt`. **Cost.** None.
