# A thread that had only just been frozen took a message

**This fix is deleted.** It is not needed with [held calls](../decisions/held-calls.md).

**Found by** us, as what [frozen-receiver](frozen-receiver.md) left. Beside a busy process on its core, about one freeze in ninety showed it.

**Cause.** A frozen thread is known by where it waits, which the kernel hides until the thread has left its run queue.

**Fix.** In that case the agent reads the thread's signal mask. A thread in a call unblocks the wake signal only while it waits for it, so one that sleeps with it blocked is frozen. The v1 freezer's state D came [later](v1-frozen-takes-message.md).

**Test.** `test_a_sleeper_that_has_only_just_been_frozen_takes_nothing` in `tests/clients/test_ends.py`. It cannot force the scheduler's hand, so without the fix only some runs fail. The other tests of freezing no longer wait until the place shows.

**Cost.** One more file of `/proc` for a claim by a thread that has only just gone to sleep.
