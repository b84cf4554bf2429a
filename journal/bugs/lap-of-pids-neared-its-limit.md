# A test's lap of the pids came near its time limit

**How it showed.** `process.pids_stay_unique_after_wrapping` has 300 s. Its static form took 187 s in a run of all the tests, and 222 s on crowded cores, where the dynamic form once ran out of time.

**Cause.** It made 33,000 forks in a row. A traced fork and exit pass between the parent, the child, the tracer and the agent many times, and each can wait a tick for a core that another test uses. Half took under 0.7 ms, and a tenth over 4 ms.

**Fix.** Eight processes share the lap, and each goes on until it has passed its own first pid. Every pid is still checked, and the limit is the same. On those crowded cores, the two forms then took 43 and 54 s.

## Other cases that make thousands of calls

A case's limit is there to end a hang, and these five assert no time. In a run of all the tests on a virtual machine with a busy host, the first ran out of time, and the rest came near. Their limits were raised, so a slowdown must now be larger before it fails them.

| Static case | Seconds in that run | Nearly alone: 64ecd062, 9ee3d569 | Old limit | New limit |
|---|---|---|---|---|
| `signals.no_eintr_without_sleep` | over 20 | 5.5, 5.8 | 20 | 120 |
| `interference.ignored_signals_disturb_no_thread` | 19.8 | 8.6, 9.0 | 20 | 120 |
| `segments.one_of_two_locks_at_once_passes_the_limit` | 17 | 5.4, 4.2 | 20 | 120 |
| `clone_vm.each_gets_its_own_answers` | 43 | | 60 | 240 |
| `interference.short_lived_threads` | 73 | | 120 | 240 |
