# A signal can still arrive after a pipe has shown its sender's end

**Found by** the model tester `b6-core`, as the rest of [expelled-nodes-signal-lands](expelled-nodes-signal-lands.md).

**How it showed.** A process was killed inside `kill` during a cut of 1.5 s. Its parent saw the end by a pipe's end of file, or by `kill(pid, 0)`. The signal arrived at the heal.

**Cause.** Keyspan holds back `wait` and the undo, but the kernel closes a dead process's files at once.

**What was not tried.** The target's node could ask the sender's whether the process lives, as a shard does [for a call](late-semop.md). The answer is old when it arrives, and a target cannot be held still meanwhile as an object can, so that would only narrow the gap.

**Fix.** `kill` is one of the [held calls](../decisions/held-calls.md), so its sender's files stay open until the signal has arrived.

**Test.** The case `pipe` in tests/cli/test_late_signals.py.
