# `GETNCNT` counted a stopped thread

**Found by** us, as what [parking](parked-sleeper-loses-place.md) left.

**Cause.** A parked call's thread is not held, so it can be seen to stop before the agent's next sweep withdraws the call.

**Fix.** A node tells a set's home before it parks a call, and when the thread is back. A count that finds such a sleeper waits for a recount: the node looks at its parked threads, withdraws the stopped ones, and answers.
Any stop that the caller has seen came before that look.

**Wrong guess.** The test still failed at first. A traced thread shows as stopped once it has taken the signal, before its tracer passes that on. The agent now reads which signal it has stopped for.
The kernel's `JOBCTL_STOP_DEQUEUED` was tried first, but any signal sets that in a traced thread.

**Test.** `test_a_sleeper_that_is_stopped_just_after_an_ignored_signal_is_not_counted`.

**Cost.** Two more commands for each parking of a `semop`. A count during one takes three more hops, and waits if that node is cut off. Asking at every count would have made each wait for any silent sleeper's node.

## A stop took back a post

`Twin.ParkingChangesNothing` then failed at one seed. Without the change it failed on about one fresh seed in a hundred: a post returned, its parked sleeper was stopped, and the offer lapsed.
A parked call that would take something now counts as seen asleep, so its waker waits for its claim. Such a `semop` is no longer passed over if its node is later suspected.
On fresh seeds the test then failed 6 runs of 7,200, against 45 before. Those are [stop-undoes-wake](stop-undoes-wake.md).
