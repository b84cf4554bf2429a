# A dead listener still took a later message, in two ways

A model tester found both while checking [the dating of deaths](sibling-exit-takes-message.md).

**How it showed.** A listener had been passed over in an earlier cut, or had been signalled just before its process exited (`signalled-then-dead-takes-message`). A message that was sent after its death vanished.

**Cause.** The home kept a sleeper's first turn for its whole call. And the node dated no death if another signal had used the call's one interrupt.

**Fix.** A turn is forgotten once the sleeper is back in line. Any interrupt dates the death, which errs towards leaving the message.

**Test.** `test_nor_does_an_earlier_turn_or_signal_let_a_dead_sleeper_take_more` in tests/clients/test_held_calls.py.

**Cost.** None is known.
