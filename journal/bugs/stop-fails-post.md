# A stop made a semop that cannot sleep fail with EINTR

Found by the model tester of calls. Workers that shared a SEM_UNDO semaphore were stopped and continued. In 10 s, 165 IPC_NOWAIT takes and one
unlock gave EINTR and had no effect. Linux gives EINTR only to a call that sleeps, so programs do not retry these.

## Cause
A stop withdraws the thread's call. The home answered EINTR wherever it found the call: waiting for witnesses, behind an offer, or not yet
sent because its node was saving pages. The agent called again only if it had seen an offer for it.

## Fix
The home decides. A withdrawal ends in EINTR only if it finds a semop blocked, with no offer open that could serve it. Every other gets
`kNeverSlept`, and the thread calls again when it runs. That replaces the node's guess from offers. A stop that is over before the call has
left its node is ignored, so a program that is stopped often still gets through a long save.

## Tests
`withdrawal_test.cpp` stops a call in each place where it can wait. `test_a_stop_does_not_fail_a_call_that_cannot_sleep` in
`tests/clients/test_ends.py` gave EINTR on 0.4.0 in both cases.

## Cost
None.

## What was not done
Withdrawing the call at every report of a stop would be simpler. But the call would then start its save again each time, and might never leave.
