# After the last listed machine was restarted, the council waited for a forgotten one

**Found by** the model tester `t4-ops`. One listed machine died and was forgotten. The other two were stopped, one after the other, and started again. Programs stayed frozen until `force-council`, which lost nothing.

**Cause.** The stop of the last listed voter ends the council's quorum, and a returned agent has a new id. What is left is a [recovery](../decisions/council-recovery.md), which needs every listed address.

**Fix.** The last listed machine's drain [frees the council of it](../decisions/founding-and-retiring.md), so there is no recovery to wait for.

**Rejected on paper.**

- Leaving a forgotten machine out of a recovery trusts a log that may be old. The machine may have joined again since, and be part of a council beyond a cut. That would be two councils.
- Making the last listed machine's stop wait without limit would keep a whole cluster from being shut down.

**Test.** `test_two_listed_machines_return_after_the_third_was_forgotten` in tests/cli/test_listed_machines.py.
