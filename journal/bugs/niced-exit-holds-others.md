# A niced exit holds its node's others

Found by the model tester `guards`, and still open. Short programs at nice 19 on a busy core made another user's exits wait for seconds.

**Cause.** Every exit takes the lock of the [accounting file](../decisions/held-exits.md), and keeps it until its thread next gets a core.

**What failed.** Raising the thread to nice -20 as its record arrives. In one run on a busy machine, the slowest exit still took 2.2 s, against 0.45 s without that user. Probably a thread that is handed the lock must get a core before the agent hears of it. Widening its cores was not tried.
