# A stopped thread's shmat raised shm_nattch after the stop was seen

Summonses [have been deleted](../decisions/three-hops.md), since the kernel now holds each caller.

**Found by** us, as what [late-control](late-control.md) left.

**Cause.** `shmat` was the one change that was never summoned, since the pager did not know its thread.

**Fix.** The request names its thread, and an attach is a change like any other. The pager looks at the thread before it sends the call and at each summons. If it is stopped, frozen or dying, it gets EAGAIN, on which the shim has always asked again.
A traced thread counts as running, because under `strace` it is stopped for most of a round trip.

**Not chosen.** Leaving unconfirmed attaches out of `shm_nattch` needs no summons, but one would still keep a removed segment alive, with a count of 0.

**Test.** `test_a_thread_is_not_seen_to_stop_while_its_attach_is_on_its_way`.

**Cost.** Two hops for a `shmat` that follows another node's call on the segment, and a reading or two of `/proc` for each.
