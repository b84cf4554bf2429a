# A stop ended a sleeper that a third call had shown to be served

This is narrowed, and the rest is open as `stop-undoes-wake`.

**Found by** us, by tracing the failures of `Twin.ParkingChangesNothing` on fresh seeds. It has not been seen on a cluster.

**Cause.** A [parked](parked-sleeper-loses-place.md) call's offer waits for its thread, and lapses if the thread stops. [Its waker waits for that](stopped-sleeper-is-counted.md), but other calls did not, and their results can prove that the sleeper was served:

- a take that stood behind it in line returned;
- a second `msgsnd` of a type that it wanted returned;
- another receiver returned that second message.

**Fix.** No take passes a parked one's offer. Nobody learns of a message while a receiver that was seen asleep, and wanted it, has an open offer of that message or an older one.

**Tests.** Three in `Withdrawal`, with `Parked` in their names. Each fails without the fix.

**Cost.** Those calls wait for one claim more, and only beside a sleeper that is parked or was seen asleep. It was not timed.

**What the fix broke.** A model tester found `seen-receivers-stall-home`: 900 sends to 900 receivers that `ps` had seen took seconds, since each step looked at every waiting send and every offer. A send is now filed under the offer that it waits for, and looked at only when that one closes.

**Wrong guess.** We had blamed parked waits for zero. They were 5 failures of 11, but no bug: the test's judge takes every sleeper to be known at a quiet moment, and these had never been seen. They go when the test looks at its sleepers.

## A new call on another semaphore

One `semop` posted to two semaphores, and a `GETVAL` of the second showed that the parked sleeper on the first had been served. Now a set runs no new call while a parked sleeper has an offer.
`Withdrawal.APostServesAParkedSleeperBeforeAReadOfAnotherSemaphore` fails without that. Of the same 49,000 fresh runs, 12 fail in place of 13.

**Cost.** The whole set waits where one group of its semaphores did. That is usually one claim, but it lasts until the expulsion if the sleeper's node fails just then.

## What is left

With the look at its sleepers, 9 fresh runs of about 75,000 fail, against 7 of 21,600 before the fix. We read three kinds in them:

- One `semop` posts to two semaphores, and a sleeping wait for zero on the other one returns. An expected failure shows this.
  A sleeping take there now waits: beside a parked sleeper its offer is neither firm nor assured, and its answer is held while that one has an offer. A change to the dating of calls had brought one of the fixed seeds to this case.
- A receiver's E2BIG shows that a message was sent. Another expected failure shows that.
- Two sleepers stop together, and the second gets EINTR while the first one's offer is open.

We tried giving a wait for zero an ordinary offer while any sleeper is parked, so that its answer is held too. Its test passed, but two fresh seeds that had passed now failed: in each, a stopped wait for zero started again where Linux gives EINTR.
The new offers probably put that sleeper in doubt. It was undone. Holding a queue's E2BIG is untried.
