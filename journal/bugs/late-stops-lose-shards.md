# Stops that came after the council had ended lost shards

**Found** as the remainder of [batch-stop-loses-shards](batch-stop-loses-shards.md). With the three listed machines of seven stopped, two more stops took both copies of some shards, though two nodes had room.

| Cause | Fix |
|---|---|
| The council ended with its last listed machine, and no shard moves without one. | That machine's drain [frees the council of it](../decisions/founding-and-retiring.md). |
| A stop gave up after 30 s, whatever it held. | It [ends only if each of its shards has another holder that stays](../decisions/stops-and-shutdown.md). |
| SIGTERM without the unit's drain dropped every copy at once. | The agent drains itself. |

**Found on the way.** The new simulator scenarios drain all three voters within a few milliseconds, and 1 seed in 300 lost its council. A voter that had left the map, but had not yet heard so, still counted as one that stays, so a second was let go.
It now counts as leaving.

**Tests.** tests/cli/test_late_stops.py has the late stops, four bare signals, and two holders that are stopped while the council is paused. The simulator has `cluster-outlives-its-listed-machines`.
