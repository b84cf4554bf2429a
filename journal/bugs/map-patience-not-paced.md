# In a large cluster, a member that got no map was given up sooner than the manual says

**Found by** a model tester, by reading the fix of [walled-node-keeps-old-map](walled-node-keeps-old-map.md). It was not seen on real agents.

**Cause.** The leader waited 10 s at any size. Links wait five times as long at 1,000 nodes, where connections are slow to open.

**Fix.** Both use one pace.

**Test.** `LargeCouncil.AMemberThatGetsNoMapHasAsLongAsALinkWouldGiveIt`. **Cost.** Above 200 nodes, such a member holds up a dead node's undo for longer.
