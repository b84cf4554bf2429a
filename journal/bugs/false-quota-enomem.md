# A count refused calls within the quota

A model tester found this in 0.6.0. Two processes with at most 40 MB each got ENOMEM under a quota of 100 MB. `space set --memory` could be refused in the same way.

- **Cause:** A count adds up the shards' use at different moments, so a segment that was removed and made elsewhere counted twice.
- **Fix:** Each shard also reports the least that it has used since the count before. All those spans contain the moment at which this count began, so their sum was really in use then. Only that sum refuses. Between the two sums, the space is counted again.
- **Test:** `SpaceSettings.WhatMovesBetweenShardsDuringACountIsNotCountedTwice`.
- **Cost:** A true ENOMEM usually takes two counts.

The tester proposed that a shard's allowance should fall with its use. A busy queue near its quota would then borrow for every message, so that was not built.
