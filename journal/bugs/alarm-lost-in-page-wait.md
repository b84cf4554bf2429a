# An alarm was lost while a call fetched its argument

Found by the model tester `clients`. A `semop` had its `sembuf` in a segment, on a page that came late. The alarm's handler ran meanwhile, and the call then slept for ever.

**Cause.** The shim copied arguments with signals open, and never learnt of the handler.

**Fix.** Handlers are blocked while an argument is copied from a segment. One that is due afterwards ends the call's sleep.

**Test.** `test_while_an_arguments_page_is_fetched`.

**Cost.** About 30 µs for each argument that lies in a segment, and a trip to the pager at the first call after an attach, detach or fork.

**Among threads.** The first fix blocked signals there too, and the model tester `memory` saw 9 alarms of 500 go to an idle thread. Now the handler runs, and its guard counts it in the thread's seat.
A handler that is set through `syscall` has had a guard since [latches](../decisions/latches-before-handlers.md) came.
That still misses one that is set by an inline `rt_sigaction` after the first `shmat`, and any in a program with its own seccomp filter, where a guard may not ask for its thread's id. The expected failure now uses a filter.
