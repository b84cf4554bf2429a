# A reboot that a newcomer lived through gave out the old ids again

**Found by** the simulator, in 2 random seeds of 7,800: "object 0 came back after its removal", and "space 1 has two names". It came with the fix of [reboot-all-window](reboot-all-window.md), and was never released.

**Cause.** That fix starts every shard with no record of a loss, and only that record made a shard begin its ids elsewhere. A program on the newcomer has had no answer from the old cluster,
but it ran beside it, and may have been told an id by other means. Its call could then reach a new object.

**Fix.** Every birth of a shard but the first begins its ids, and those of key spaces, elsewhere.

**Test.** `newcomers-see-a-reboot` now creates the key again, and demands another id. It failed for 10 seeds of 10.

**Cost.** None.
