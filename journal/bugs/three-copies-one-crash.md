# With three copies on three nodes, one crash stopped every call

**Found by** the model tester `cluster`, in 0.4.0.

**How it showed.** Two copies of everything survived and the council worked, yet all 3,072 shards waited for a node.

**Cause.** A chain could never be shorter than `copies`, so there was nowhere to repair to.

**Fix.** A new chain has `copies` members, or two while only two nodes can be reached. A short chain counts as needing repair as soon as a third node is there. No chain has one member, so whatever is confirmed still survives a crash.

**Test.** `Council.ThreeCopiesBecomeTwoWhileOnlyTwoNodesAreLeft`. The test cluster's check that every chain has `copies` members now allows two only for a chain made while fewer than three nodes were reachable.

**Cost.** Until a third node returns, the cluster is as safe as one with the default two copies.
