# A sleeper that was once frozen is never passed over

A model tester found this in [the fix for stopped sleepers](stopped-sleeper-is-counted.md). No release had it.

**How it shows.** A `semop` slept through a freeze. Its node crashed 5 s later, and a post then waited for up to 2.5 s, where 0.6.0 took 0.06. No answer was wrong.

**Cause, by reading.** A parked call is shown to its home as asleep, and stays so once its thread is back.

**Our mistake.** The fix had reworded the guarantee to allow this. The old words are back.

**Fix.** The home notes whether a program has seen a sleeper. Once none of a set's sleepers is parked, it forgets the other showings. That costs a pass over the set's sleepers at each return.

**What failed.** `Twin.ParkingChangesNothing` then parked a call on the strength of a showing that had just been forgotten. A call that has been unparked meanwhile now asks its home again.

**Tests.** `test_a_dead_sleeper_is_passed_over_though_it_was_once_frozen`, `Withdrawal.SleepersCanBePassedOverAgainOnceNoneIsParked` and `Withdrawal.ASleeperThatWasCountedStaysSoAfterItIsParked`.
