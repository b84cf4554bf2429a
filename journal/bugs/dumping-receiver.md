# A crashed program's threads took messages while its core was written

Found by the model tester of calls. One thread took SIGSEGV while others slept in `msgrcv` and `semop`. For as long as the core was being
written, another node's message and post went to those dead threads.

## Cause
A node claims an offer if the thread lives, which it judged by PF_EXITING and a pending SIGKILL. A thread that is parked for a dump has taken
its SIGKILL, and gets PF_EXITING only afterwards.

## Fix
PF_SIGNALED and PF_POSTCOREDUMP also mean death. The undo still waits for the end of the dump, as on Linux. It costs nothing.

## Test
`test_a_sleeper_takes_nothing_while_its_core_is_written` in `tests/clients/test_ends.py`.
