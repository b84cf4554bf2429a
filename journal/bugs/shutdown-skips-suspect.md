# A shutdown never told a suspected node

**Found by** reading the code, after a voter had once [outlived a shutdown](tests-on-a-slow-host.md#the-whole-suite-on-a-third-of-the-cores) in `cli.late_stops`. 0.6.0 has the same code.

**How it showed.** `keyspan shutdown` waited 10 s and named a node as silent, though that node could hear. Its agent ran on.

**Cause.** Each round of the order passed over suspected nodes, and counted on the council to clear them before a later round. But the order ends the council within 2 s. A node that was suspected then stayed so, and was never asked.

**Fix.** The order goes to every member whose answer is awaited. One function now decides both. Any member may be told at any time, since the order needs neither a lease nor a council.

**Test.** `test_a_shutdown_reaches_a_suspect_that_no_council_is_left_to_clear`, which failed five times of five without the fix.

**Cost.** None. A node that was already expelled was only named, until [a later fix](shutdown-can-leave-agent.md).

**Not shown.** That this was the cause of the first failure, whose logs are gone. With four copies of the suite on one core, the six older tests of shutdowns passed 48 times of 48, at least 24 of them before the fix.
