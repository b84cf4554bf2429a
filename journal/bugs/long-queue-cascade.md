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

## The allocator saved the pieces up

With 4 million messages, the tester's case still failed in one run of three: a node was suspected again, seconds after the pause, and nothing was logged.

**Wrong guess.** I suspected `malloc_trim`, which holds the arena's lock on another thread. A preloaded library that timed `malloc`, `free` and `malloc_trim` in the agents never showed it.

**Cause.** It showed single calls of `malloc` and `free` on the loop's own thread. glibc keeps small freed blocks in its fast bins, and merges all of them when a large block is next taken or freed. So the queue was freed in pieces, but millions of blocks were merged in one call.

**Fix.** `Debris` turns the fast bins off. Each thread's cache, which is bounded, still serves the blocks of an ordinary call. The effect on a call's speed was not measured.

| | Pauses | Allocator calls of 30 ms or more |
|---|---|---|
| with fast bins | 10 | 56, 92, 104, 144, 180 and 248 ms |
| without | 8 | 32 ms |

**Test.** `Debris.LeavesTheAllocatorNoWorkForLater`.

**What is left.** The 32 ms was one `free` that gave 140 MB at the top of the heap back to the kernel. At that rate it takes about 1 GB in one piece to cause a suspicion, which was not seen.
