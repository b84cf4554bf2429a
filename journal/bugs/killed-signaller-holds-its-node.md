# A process that dies inside `kill` holds up its locks until the target's node answers

**Found by** the model tester `b6-core`, in [our own fix](expelled-nodes-signal-lands.md). It is a delay, and is kept as that fix's cost.

**How it showed.** A lock's holder signalled a process of a crashed node, and was killed while it waited. Its lock, and its node's calls on that set, waited 3 s for the lease, against 2 ms before.
With no fault, two processes that died while signalling each other stopped their nodes' calls for 100 to 200 ms, in 4 to 7 rounds of 100.

**Cause.** The undo waits for the signal's answer. In the second case each answer waits for its own node's undo, until that is overdue.

**Why it stays.** A silent node may be alive, and may still get the signal. Without the wait, that signal could kill the lock's next holder on behalf of a process that everyone had seen die.

**Test.** None of its own. It is the same wait as `dead-caller-holds-undo`.

**Since then,** [held calls](../decisions/held-calls.md) have ended `dead-caller-holds-undo`. A process's end now begins only after its call, so nobody else waits for that call.
