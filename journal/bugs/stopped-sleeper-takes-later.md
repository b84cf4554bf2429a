# A sleeper that was stopped in a cut took a later message

A model tester found this.

**How it showed.** A sleeper got SIGSTOP from outside Keyspan during a cut of a second. A message or post that came 0.8 s later went to it at the heal. Nobody else could have that while the job was suspended, and a kill then lost it.

**Cause.** A held thread claims offers, since what came before its signal is its own. Only a death was dated.

**Fix.** A stop is dated [as a death is](killed-receiver-takes-message.md), with the same limit. The call is made again when the thread goes on.

**Test.** `test_a_sleeper_that_was_stopped_in_a_cut_takes_nothing_later` in `clients.overtaken_calls`.

**Cost.** A stopped thread's claim takes one more hop.

**Since replaced.** Nothing is dated now: the [waker waits for a look at the thread](../decisions/waker-waits-for-the-look.md).
