# A cluster refused its own snapshot's quotas

**Found by** a model tester. Two spaces had quotas of 80 MB, where 210 MB fit, and the first had a queue of 75 MB. After a saving shutdown, the restore said that only 60.6 MB could be kept for the second. With the names swapped it worked.

**Cause.** A restore loaded each space's objects before it began the next space. A quota needs an even part of every node, and the queue had filled two of them.

**Fix.** The command first begins every space, and then sends the objects. The agent takes a repeated space as a return to it, and keeps one count of its limits.

**Test.** `test_a_long_queue_leaves_room_for_the_next_spaces_quota_in_a_restore` in `clients.space_limits` failed without the fix.

**Cost.** One more local request for each space.

**What is left.** Spaces that are restored by separate commands still meet [the uneven queue](queue-outgrows-its-nodes.md), so restore the one with long queues last.
