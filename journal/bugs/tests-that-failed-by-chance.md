# Tests that failed by chance before 0.7.0

A model ran the newest tests again and again, nine suites at a time on nine cores that other work also used.

## `upgrade.start`

**How it showed.** In 6 cases of 40, node0 was not admitted within 20 s.

**Cause.** The test was wrong. It crashes a new cluster's nodes in turn, and then gives the three voters an old release's log. If the crashes are slow, the council first gives node0's seat to node3, which then keeps a log of the discarded cluster. The restarted nodes hold two clusters' logs, and do not choose between them.

**Fix.** The test removes node3's log. Its limits and assertions are the same. With a wait for that log after the first crash, three of the five cases failed before, and none after.
