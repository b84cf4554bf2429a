# A spin lock behind a global pointer no longer passed in order

**Found by** the model tester `b-core`. It was never released.

**How it showed.** Threads that reloaded a pointer to the segment on each lap of their spin got the lock by chance.

**Cause.** [A remote execution stops at a load of the thread's own variable](hot-page-misses-outside-write.md), which another process may have changed. So the shard never saw a whole lap, and parked nobody.

**Fix.** The variables travel again, but only for a forecast on a copy of the page. If that shows a spin, the thread is parked where it stopped. Once it shows that the thread would change the page, the thread is let go to load its variable,
and has a *turn*: younger loops on that page are parked before they run, until it has made its change or 10 ms have passed. A wrong forecast can only delay a thread.

**Tests.** `test_a_spin_lock_behind_a_global_pointer_passes_in_order` in `memory.turns` needs 60 turns in a row in a fixed order among four nodes. It takes a second, and had not ended after 30 without the fix. `ParkingWithVariables` in `unit.pages`.

That test needs spare cores, since a thread that waits for one misses its turn, and the count starts again. On 32 virtual cores with load averages of 80 to 200, it often ran out of its 120 s, and so did a build from before [escorts](../decisions/escorts.md). The lock kept passing meanwhile. In traces, 106 of 112 threads that were overtaken had waited over 2 ms for a core, against 66% of the others.
It also ran out of time in a run of all the tests, beside the fault test of aggregators and with a busy host. So `memory.turns` now runs alone, with the same limits. Side by side, 23 runs of 9ee3d569 took 0.2 to 6.7 s, and 14 of 64ecd062 took from 0.3 to over 10.

**Cost.** Handing such a lock over takes one round trip for each load of a variable on the way, and other loops on its page wait meanwhile.

| Idea | Why not |
|---|---|
| Trust a variable that only gives an address | A pointer can be published from outside too. |
| Park the thread where it faulted, and run it afresh at each change | `seen = *p; while (*p == seen);` would wait for ever. |
