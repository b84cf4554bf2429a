# A nested worker's `kill(0)` missed the master

**Found by** running the tests of spread `exec`s with forked workers.

**Cause.** A stand-in sends its worker's signal for the group to its own group. If a spread worker had started it, that group was only one node's part of the real one.

**Fix.** The launch names the *outer worker*, in whose group the stand-in is. The agent routes the signal to that worker's origin, and so on outwards. It comes back to every member once, and each node on the way flushes its stand-ins before it answers.

**Test.** `test_a_nested_workers_signal_for_its_group_reaches_every_member_once` in `spread.differences`.

**Cost.** A round trip more for each level.
