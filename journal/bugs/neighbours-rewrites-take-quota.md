# One job's rewritten pages took another's quota

**Found by** a model tester, on four nodes of 256 MB. A space with a quota of 105 MB rewrote seven pages of each eight, and a node crashed. Another space then got SIGBUS at 13 to 30 MB of its 60. 0.6.0 does the same. This bug is open, under `early-sigbus-near-full`. **Our fix killed agents, and was undone.**

**Cause.** A shard keeps an extent's replaced pages until they equal the live ones. It packs sooner if memory is short, but only when a step touches that extent, and idle ones have none. A quota pays only for live pages, so the rest comes out of the room for a repair. `keyspan status` hides the bug, since its walk touches every extent.

**The attempt** (80f2ebba) always packed an extent once over a thirty-second of it was garbage. The tester's script then exited 0, and the expected failure below passed 10 runs of 10.

**What failed.** A second model tester put agents under cgroup limits of 400 MB, and rewrote one page in 28 of a 280 MB segment. That packed a whole node in 0.3 s. Each packing takes a new block of 1 MB, and the freed blocks, which are of other sizes, stay resident for up to a second. So each agent's memory doubled. The kernel killed the writer's agent in 6 runs of 6, and three of those lost pages. Without the attempt that happened in 0 of 5. We had counted the cost of the copies in time, and forgotten their memory.

**Untried.** Bound the idle blocks first, or pace the packing: let a node walk its extents slowly while their garbage exceeds a part of its budget. The packing that short memory causes today may have the same peak; that was not tried.

**Test.** `test_a_job_can_grow_as_far_after_it_has_rewritten_scattered_pages` is expected to fail. It shows the garbage, but not the crash or the second space.
