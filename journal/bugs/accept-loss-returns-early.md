# `accept-loss` returned before the shards had started again

**Found by** the model tester `t3-ops`. A job that a script began next made a new segment, and died of SIGBUS in 5 runs of 6. `clear-pages`, the manual's next step, asked for `accept-loss` first.

**Cause.** The command only filed its request, and since [stale-after-accept-loss](stale-after-accept-loss.md) the council first waits to hear from every node. A segment made meanwhile is older than the new shards, so they count its pages as lost.

**Fix.** The command waits until no shard is lost. After 90 s it fails, and says what the council waits for. The request stands.

**Test.** `lose_and_accept` in tests/cli/test_recovery.py now demands that no shard is lost as the command returns.

**Cost.** The command takes up to a renewal's interval longer.
