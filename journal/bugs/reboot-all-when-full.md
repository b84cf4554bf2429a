# On a full cluster, one agent outlived a stop of all, and a reboot became a loss

**Found by** the model tester `t-ops`. Eight nodes held 300 MB and were rebooted together. The one whose drain was stuck stayed 30 s longer than the rest. Those that returned meanwhile resumed from its map,
and 3,008 shards counted as lost until `accept-loss`.

**Cause.** Any survivor kept the old cluster alive, even one whose programs were dead and which stayed only to hand its shards over.
[stops-give-up-together](stops-give-up-together.md) made this rare, since the other stops now wait for the first machines to return.

**Fix.** An agent that has been told to stop says so to the leader. If only such agents answer a council that has restarted, and all holders of some shard have restarted too, it is a reboot.
That waits for every other machine and for a lease, as any reboot does, and the new cluster turns the old agent out. If no shard is known to be gone, or an operator forces it, the cluster resumes as before.

**Tests.** `test_a_stop_of_every_machine_is_a_reboot_though_one_could_not_drain` in tests/cli/test_leaving.py, which was expected to fail and is unchanged. `Council.AnAgentThatOutlivesAStopOfAllMakesNoLossOfIt`,
and `Council.AnAgentThatStopsKeepsTheClusterAliveWhileNothingIsLost` for the other side. The tester's script kept every object.

**Cost.** One byte in a Hello. The last agent's shards now go with the rest, where they used to survive beside the lost ones.

**Set aside.** Ending the stuck agent with the others: its stay is what saves the last copy when a stop beside it gives up and returns.
Waiting while no shard is known to be gone: the silent machines may only be cut off, and the agent would leave with copies that they lack.
So if the cluster does resume, because its voters never all stopped or every shard might still live, a later loss is reported as one.
