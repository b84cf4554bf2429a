# Dropping a copy of a very long queue got the node suspected

**Found by** the model tester `cluster`. With 11.5 million messages in a queue, one pause of 0.8 s moved its shard. The node
that then dropped its copy stalled for up to 2.5 s, was suspected, and so moved the shard again. Healthy nodes were expelled.

**Cause.** The messages were freed in one turn of the loop. IPC_RMID did the same on every copy at once, and so did
dropping a copy that was staged or half received.

**Fix.** It is in the containers, so that it covers every way in which a queue can end. A `Piecemeal` container that is
destroyed with over 1,024 elements leaves them to the agent's `Debris`, which frees 1,024 a turn.

**Test.** `LongQueue.IsFreedInPiecesWhenItIsRemovedOrItsCopyIsDropped`.

**Cost.** The budget counts the memory as free a moment before it is.

**Rejected on paper.** A thread for freeing would share the loop's priority, and perhaps its core. Taking replicas apart in
`ShardHost` would have missed IPC_RMID.
