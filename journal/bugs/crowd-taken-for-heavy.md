# A crowded node got no aggregators

**Found by** CI: `test_aggregators_and_their_crowded_node_fail` failed once with "the head was crowded, yet no node aggregated for it". Each of 22 peers sent about 620 parcels a second.

**Cause.** A *heavy* peer stays on the direct path, and does not count toward a crowd. There were two faults.

- A message now takes four parcels, for the summons and the claim. That raised the test's paced callers to at most 670 a second, past the limit of 600. The limit became 900.
- A heavy peer turned light only under half of the limit. Callers catch up after any stall, so one window could make all of them heavy, and at 620 they then stayed so for ever.
  Raising the limit alone left the test to depend on whether the machine had stalled.

**Fix.** There is one limit, and a peer is heavy for a second after it last passed it. Paths still change rarely, and what a peer sent long ago no longer counts.
The test's rate is bounded by its pace, so a faster machine does not bring it nearer to 900.

**Test.** `Crowding.ABurstDoesNotHideACrowdForGood`. Without the fix it finds no aggregator at 500, 620, 750 and 850 parcels a second.

**Cost.** A caller that falls from above 900 to between 450 and 900 may now be sent through an aggregator, as one that began there always was.

**Set aside.** A limit relative to the node's whole load would need no rate at all. But it would send thirty callers that run flat out through aggregators, which lowers a full queue's ceiling ([funnels](../decisions/funnels.md)).
