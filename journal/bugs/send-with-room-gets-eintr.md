# A msgsnd that always had room gave EINTR

**Found by** the model tester `t-final`, with no fault: 39 of 1,076 sends under a timer, beside other nodes' large `IPC_NOWAIT` sends. It came with [our own fix](late-undo-op-serves-later-sleeper.md).

**Cause.** A send blocks at once if those in line will take its room. That guess added up the whole line, with sends that would not fit or would be withdrawn, and a signal then found an ordinary sleeper.

**Fix.** The guess counts only the sends that will fit, in their order. It can still be wrong, so nothing fails on it: an interrupted sender for which there is room is run again, whoever is in line, and gets EINTR only if the queue is full at its turn.

**Tests.** `SendsInLine.*` in unit.sysv, one for each half. **Cost.** None was measured.
