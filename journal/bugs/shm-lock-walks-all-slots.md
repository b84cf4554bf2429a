# An ordinary user's `SHM_LOCK` is slow

Found by the model tester `b4-clients`: 175 to 850 ms on a local cluster, against 1 ms for root. Its answers are right.

**Cause.** To hold the user to RLIMIT_MEMLOCK, the shim asks for the status of every slot in turn, before and after it locks. That is about 2,000 calls, and handlers wait for them.

**Still open, and not tried.** A count for each user at the homes would end it. It is a matter of time alone, so it has no test.
