# A listener whose process had exited took a later message

A model tester found this while checking [the fix for fatal alarms](fatal-alarm-takes-message.md).

**How it showed.** One thread slept in `msgrcv`. During a cut of 1.7 s its process returned from `main`, executed another program, or died of an alarm that the listener blocked. A message that was sent afterwards vanished at the heal.

**Cause.** A killed thread is held, and claims offers, because a post that came before its death must still serve it. The node guessed the order from the kind of signal, and these deaths all show as SIGKILL.

**Fix.** The home notes when a sleeper first had its turn, by an offer or by being passed over. A killed thread's claim says how long it has been dead, and the home withdraws it if the turn came later. Only durations cross the network, so clocks need not agree unless the head has moved meanwhile. An agent that has stalled dates the death from its stall.

**What failed.** The first try let a dead thread claim for 250 ms. That failed `test_any_sleeper_keeps_what_it_was_served`, whose cut lasts about 200 ms, and it would have lost messages in shorter cuts. The second used the head's steady clock, and left the message after any new epoch. The same test then failed in every other run of its whole file, since an earlier test's suspicion made shards move. We first blamed the machine's load.

**Test.** `test_a_sleeper_that_died_in_a_fault_leaves_what_is_posted_later` in tests/clients/test_held_calls.py.

**Cost, and what is left.** A dead thread's claim takes one more hop. A claim that is itself delayed makes the death seem later, so a node that receives but cannot send can still lose a message that was sent before its suspicion. So can the first 300 ms of an agent's stall. After a move of the head, the date is off by the difference between the two wall clocks.

**Since replaced.** Nothing is dated now: the [waker waits for a look at the thread](../decisions/waker-waits-for-the-look.md).
