# A node's own segment counted as another's

**Found by** a model tester.

**How it showed.** A spread worker's new segment, or one that its node made before a restart, made `flock` give ENOLCK. A mutex in a mapped file ended the program.

**Cause.** The segment's node was judged by the range of its creator's pid. A spread worker has another node's pid, and a node gets a new range when it restarts.

**Fix.** The home records the address of the node that made the segment, and the shim asks whether that is its own. A node's id was tried first, but a restart changes that too. A snapshot [keeps that address](restored-segment-changes-maker.md).

**Test.** `test_a_segment_is_its_nodes_own_after_a_restart` and the test after it, in `clients.named_semaphores`.

**Cost.** An address in each segment's record, and a byte in each call.
