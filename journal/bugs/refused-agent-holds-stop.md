# Stops wait for an agent that the council refuses

A model tester found this while checking [the roll call](stop-ignores-waiting-node.md), which brought it. It is open.

**How it showed.** A shared setting was changed, and all agents were restarted at once. The first came back and was refused. The other two never ended.

**Cause.** They hold the last copies, and an agent runs that could take them once its settings are mended.

**Verdict.** Ending the wait would lose data. A rolling restart with a mistyped setting gives every agent the same signals and messages as a deliberate change, and only the operator knows which it was. A time limit would guess. The wait ends with either answer: the old settings keep the objects, and `keyspan shutdown` ends them.

**What changed.** The log said only that an agent "waits to join". The reply to a roll call now carries the refusal, and each waiting agent logs it.

**Tests.** `test_agents_that_never_joined_stop_at_once_and_a_member_says_why_one_cannot_take_over` checks the message. `test_stops_end_though_an_agent_has_come_back_with_other_settings` is expected to fail.
