# One job's rewritten pages took another's quota

**Found by** a model tester, on four nodes of 256 MB. A space with a quota of 105 MB rewrote seven pages of each eight, and a node crashed. Another space then got SIGBUS at 13 to 30 MB of its 60. 0.6.0 does the same. The same cause gave a job with no quota SIGBUS at two thirds of the cluster's room, which was the first half of `early-sigbus-near-full`.

**Cause.** A shard kept an extent's replaced pages until they equalled the live ones. It packed sooner if memory was short, but only when a step touched that extent, and idle ones have none. A quota pays only for live pages, so the rest came out of the room for a repair. `keyspan status` hid the bug, since its walk touches every extent.

**Fix.** An extent is always packed once over a thirty-second of it is garbage. The special case for short memory is gone.

**Tests.** `Rationing.OnlyPagesThatShareStorageWithLiveOnesAreGarbage` failed without the fix. It had expected 200 pages of garbage to stay; it now checks with 4 that none is imagined, and checks the new bound. `test_a_job_can_grow_as_far_after_it_has_rewritten_scattered_pages` was an expected failure, and is now a plain test. The tester's script gave SIGBUS at 19 MB before, and exits 0 after.

**Cost.** Each copy of a shard now copies an extent of up to 1 MB after most saves of a part of it. [An earlier measurement](../measurements/cost-of-a-save.md) put that at 9% of a streaming writer's loop.
