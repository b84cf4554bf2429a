# A saving shutdown lost or repeated messages

A model tester found this in 0.6.0. After a restore, messages of blocked senders were missing, or received ones came again.

- **Cause:** The hold stopped only new calls, so sleepers went on waking each other after the copy.
- **Fix:** A shard lets its open offers finish before it answers a hold. From then on it makes no offer, runs no backlog, and lets no call in.
- **Test:** `Snapshots.AHoldIsAnsweredOnlyWhenWokenCallsHaveEnded`, and the scenario `held-space-stays-still`, which checks a still space after each step.
- **Cost:** The pause includes the open offers' claims.
