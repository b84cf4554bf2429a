# A receive into a small buffer in a segment hung its queue

**Found by** a model tester, in [the fix that keeps a buffer's pages](neighbours-crash-loses-message.md), within minutes of its landing. It was never released.

**How it showed.** Two receivers waited on one queue, the later with a buffer in a segment that was too small for the earlier one's message. The earlier one handled a signal, or its node paused. The later should then have got E2BIG, but it hung, and so did every receiver after it. SIGKILL did not reap them. No message was lost.

**Cause.** The home forgets the claim of a provisional offer. When that offer turned into a failure, the home kept it, by the older rule that a claim stands for a failure. No second claim came.

**Fix.** A failure gets a new offer if its receiver's buffer is in a segment and the home holds no claim.

**Test.** `IntoSegment.ItFailsIfTheMessageThatItMovesUpToIsTooBig` failed without the fix. The tester's script hung 6 queues of 8 before, and none after.

**Cost.** One more round trip for such a failure.
