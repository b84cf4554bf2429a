# Many dead receivers of one queue could stall its home

**Found by** us, by reading `MessageQueue::on_lapse`. In a unit test, 1,000 receivers that died with offers open cost their home 5.7 s, and 2,000 cost 68 s. It was not shown on a cluster.

**Cause.** A lapse cancels all later offers. For each it searched the line for a new taker, stepping over all the others. With a lapse for each receiver that is cubic.

**Fix.** A lapse searches once for each type, and a receiver that still has its offer stays out of the line. 900 now cost 0.7 s over 900 commands. A suspicion of their node costs 2 ms, where 1,000 cost 51.

**Test.** `Crowd.OffersToDeadOrSilentReceiversLapseWithoutASearchForEach` counts the steps.

**What is left.** Each lapse still moves every later message up by one receiver, which is quadratic. Offering a few at a time, as sets do, would end that, but all calls would have to wait for the rest.

**Also checked.** `answer_listings` looks at all of a shard's objects for each command, but only while a listing waits for a summons. A listing or an undo does as much, so it was left.
