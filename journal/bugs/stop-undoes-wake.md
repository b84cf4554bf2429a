# A stop ended a sleeper that a third call had shown to be served

This is narrowed.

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

## A wait for zero

One `semop` posted to two semaphores, and a sleeping wait for zero on the second returned. A stop then gave the parked sleeper on the first EINTR, which neither Linux nor POSIX allows.
That wait's offer was firm, so the home could not hold its answer. It is now an open one while a taker is parked, and its answer waits like any other witness's. `Withdrawal.APostServesAParkedSleeperWithAWaitForAnothersZero` fails without that.

| Way | Fresh runs that fail, of 28,200 | Verdict |
|---|---|---|
| as before | 6 | |
| Give the wait an ordinary offer, in its semaphore's log. | 8 | It puts other calls in doubt. |
| Restart every parked sleeper that is stopped with an offer. | not counted | One that was stopped before the post lost Linux's EINTR, and `clients.parked_calls` failed. |
| Only make the offer an open one. | 7 | Chosen. |

In all seven a stopped call starts again, and none gives EINTR. We read the seventh as a stop that outran the offer to a sleeper which nobody had seen.

**Cost.** Two more hops for a wait for zero, only while a taker of its set is parked.

## What is left

A stop can overtake a wake, and the call then starts again. A receiver's E2BIG can have shown that its message was sent. Holding that answer is untried.
An earlier search also found two sleepers that stopped together, of which the second got EINTR while the first one's offer was open. These runs did not show it.

**No longer a known issue.** What is left is not fixed, and is now in [the reference](../../docs/reference.md). See [the verdict](../decisions/refuting-known-issues.md), which also names the test of what holds.
