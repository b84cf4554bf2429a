# A node that was behind with the map read old data after a recovery

**Found by** the model tester `leads`, in 0.4.0.

**How it showed.** Two machines died and a page shard was lost. After `forget`, `accept-loss` and `clear-pages`, one node stored 2 in a page, and a third still read 1. That node's TCP to the leader was blocked, so it kept its lease and an old map.

**Cause.** A reborn shard knows of no copies, and a node drops its own only when its map shows the loss. Nothing made the rebirth wait for that.

**Fix.** The leader gives a lost shard a new birth only once every member that has an incarnation has reported a map in which the shard is lost. A silent member holds it up until it is expelled. A new leader starts that wait afresh,
from the same reports, so nothing is stored.

**Test.** `Council.ALostShardIsRebornOnlyOnceEveryRunningNodeKnowsOfTheLoss` in `src/core/council/testing/participant_test.cpp`. It drops only the map's news to one node, since
[a blocked connection](tcp-block-starves-map.md) no longer keeps a node behind, and would hide this bug.

**Cost.** `accept-loss` takes effect up to one renewal (0.5 s) later, or a lease if a node has just died.
