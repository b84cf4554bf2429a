# A stop ended the last copies while two restarted nodes were joining

A model tester found this while checking [the roll call](stop-ignores-waiting-node.md). 0.6.0 has it too.

**How it showed.** With three copies, two of three nodes crashed and restarted, and the third got SIGTERM. It ended with status 0, and most shards were lost.

**Cause.** The old members leave the map 25 ms before their successors enter. An agent that was alone in the map ended at once, with no roll call.

**Fix.** A lone member calls the roll too.

**Test.** `test_a_lone_member_stays_for_an_agent_that_waits_to_join` in tests/cli/test_waiting_stops.py.

**Cost.** The stop of a lone agent takes a second longer.

**Two side effects of the roll call,** from the same tester. A stop beside a draining node failed at once with a false "no bytes moved for 30 s" (`quick-stop-reports-stall`); it now fails only if it could have drained. And an agent that is refused for its settings keeps the other stops waiting (`refused-agent-holds-stop`). That stays, since a mistyped setting must not end every object. To change a shared setting, run `keyspan shutdown` first.
