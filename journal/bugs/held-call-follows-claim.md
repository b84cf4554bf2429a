# A slow agent carried out the call of a thread that a debugger held

**Found by** us, as what [stale-call-follows-claim](stale-call-follows-claim.md) left.

**Cause.** A traced thread's stale call was let through. Under `strace` a thread stops each time that it rings, so handing it back could go on for ever.

**Fix.** It is handed back too. From then on, such a call of that thread waits in its slot for up to 100 ms, until the thread is seen to run or sleep.

**Test.** `HaltedCaller.ItsCallDoesNotFollowAnothersClaim`, in unit.programs.

**Cost.** Under `strace`, a call that crosses another's claim waits for its tracer.
