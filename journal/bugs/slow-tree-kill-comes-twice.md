# A slow walk of the process tree signals the program twice

**Found by** the model tester `b5-clients`: a recursive kill, children first, of a program with 15 workers, at 50 ms for each process. **Open.** No fix was built or tried.

**Cause.** The witness is the first child, so the program's whole tree comes between it and `keyspan run`. After 0.5 s its copy is dropped as unclaimed, and `keyspan run` then passes its own on.

**Test.** `test_a_signal_for_each_process_arrives_once_if_the_sender_is_slow` in `tests/clients/test_launchers.py` is expected to fail, as a case of [runner-first-signal-comes-twice](runner-first-signal-comes-twice.md).

A signal that comes while the copy is being dropped still merges with it, so the tests now wait for the drop's end.
