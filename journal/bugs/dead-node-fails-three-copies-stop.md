# With three copies, an expelled node kept a stop from draining

A model tester found this in 5ed0c3dd.

**How it showed.** Of four nodes with `copies = 3`, one was dead and expelled. The next stop moved nothing, failed after 32 s, and ended as a crash. Nothing was lost.

**Cause.** `ShardLayout::length_for` counted the dead node among those that last, so chains kept three seats, and the third could only be the leaving node's.

**Fix.** A node that is suspected and expelled does not count. A mere suspect still does, so a short cut drops no third copy: see [three-copies-stop-freezes](three-copies-stop-freezes.md).

**Test.** `StopsLeaveTwoOfThreeCopiesThoughANodeIsExpelled` failed on all ten seeds without the fix. The council tests' `expect_enough_copies` made the same count, and so forbade any fix. It now allows two copies in this one further state, on both nodes that stay, and forbids three wherever fewer than three nodes last.

**Cost.** If the expelled node returns, its third copies are made anew.
