# The drain of a node that could not start its warden never ended

**Found by** a model tester, by reading. An agent that was short of tasks or descriptors gave up its shards, and then stayed for ever.

**Cause.** A drain ended when the warden reported that the programs were gone, and there was no warden.

**Fix.** Such an agent has no programs, so it ends its incarnation once it has no page to hand back.

**Test.** tests/guards/test_short_drains.py. **Cost.** None.
