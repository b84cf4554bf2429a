# A thawed semop went on sleeping, where Linux gives EINTR

**Found by** us, as what [frozen-receiver](frozen-receiver.md) left.

**Cause.** When the agent saw the freeze, it withdrew the call as for a debugger's brief hold, and the thread called again.

**Fix.** A freeze that is not the node's own counts as a stop. The test is `test_a_thawed_semop_fails` in `tests/clients/test_ends.py`. It costs nothing.

**What was left.** Among several threads, a stop or freeze that ends before the agent looks is not noticed, since [the shim cannot tell it](eintr-without-handler.md) from a signal that another thread took. [Held calls have since fixed that](brief-stop-gives-no-eintr.md).
