# A node that was cut off during a drain left with its pages unsent

Found in 0.4.0 by the model tester `operator`. A draining node was expelled, rejoined, began to hand its pages back, and left the
cluster 0.15 s later. Most of 32,768 pages gave SIGBUS, and the drain reported success. A stop just after a rejoin did the same.

**Cause.** The last save waits for the outbox's tickets, and a hand-back had none. A stopped agent also refused the next
incarnation, which is the only way to hand pages back.

**Fix.** A hand-back holds a ticket like any other unsaved page, so `has_unsaved_writes` and `save_writes` cover it. A node does
not retire from the council while anything is unsaved. A stopped agent that has been expelled waits to be admitted, hands its
pages back, and then ends.

**Test.** `test_an_expelled_node_hands_its_pages_back_before_it_leaves` in tests/cli/test_leaving.py: a drain, a stop after the
node's return, and a stop before it.

**Cost.** A release that saves all of a node's pages also waits for its hand-back. An agent that is stopped while cut off, with
unsaved pages, waits 30 s for the network.
