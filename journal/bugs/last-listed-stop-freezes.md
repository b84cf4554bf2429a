# After the last listed machine was restarted, the council waited for a forgotten one

**Found by** the model tester `t4-ops`. One listed machine died and was forgotten. The other two were stopped, one after the other, and started again. Programs stayed frozen until `force-council`, which lost nothing.

**Cause.** The stop of the last listed voter ends the council's quorum, and a returned agent has a new id. What is left is a [recovery](../decisions/council-recovery.md), which needs every listed address.

The last one's stop [now waits 30 s](batch-stop-loses-shards.md) for another to return, which covers a restart of both.

**Still open** after that. Both fixes that came to mind break something else.

- Leaving a forgotten machine out of a recovery trusts a log that may be old. The machine may have joined again since, and be part of a council beyond a cut. That would be two councils.
- Making the last listed machine's stop wait without limit would keep a whole cluster from being shut down.

**Test.** `test_two_listed_machines_return_after_the_third_was_forgotten` in tests/cli/test_listed_machines.py is expected to fail.
