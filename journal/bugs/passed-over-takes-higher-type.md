# A receiver that had been passed over took a higher type than was queued

**Found by** the model tester `b-core`. A `msgrcv` for type -3 slept through a short cut. Types 2 and 1 were sent and seen in the queue, and it then got type 2. 0.4.0 did the same.

**Cause.** It was given the first match that came after its call, which is what Linux hands a sleeper. But while it was passed over, other calls saw that message in the queue. The only history that fits is one in which it called later, and then it takes the lowest type.

**Fix.** When sleepers return, every receiver chooses as if it had called at that moment, also if a lapse makes it choose again. Other selectors take the oldest match either way, so order within a type was never at risk. Sleepers on sets and blocked senders were already tried afresh.

**Tests.** `PassedOver.AReceiverGetsTheLowestTypeThatIsQueuedWhenItReturns`, for a frozen and a suspected node, and `test_a_receiver_that_was_passed_over_takes_the_lowest_type` in `tests/clients/test_ends.py`. It costs nothing.
