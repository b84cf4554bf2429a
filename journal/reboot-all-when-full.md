# On a full cluster, one agent outlives a stop of all, and a reboot becomes a loss

**Found by** the model tester `t-ops`. Eight nodes held 300 MB and were rebooted together. The one whose drain was stuck stayed 30 s longer than the rest. Those that returned meanwhile resumed from its map,
and 3,008 shards counted as lost until `accept-loss`.

**Partly mended** by [stops-give-up-together](stops-give-up-together.md). The other stops now wait for the first machines to return, and the tester's script kept every object with downtimes of 45 and 90 s.

**Still open.** The last stuck agent still outlives the others. It holds objects, so it is a [witness](reboot-all-window.md), and the loss of the rest is real.
Ending it with the others would make a clean reboot, but its stay is what saves the last copy when a stop beside it gives up and returns, as one run of two stuck stops showed.

**Test.** `test_a_stop_of_every_machine_is_a_reboot_though_one_could_not_drain` in tests/cli/test_leaving.py is expected to fail.
