# A save used up the time of `semtimedop`

Found by a model tester. It gave EAGAIN on a lock that was free again and again.

**Cause.** The deadline ran from the start of the call.

**Fix.** The home says when a sleep begins, and the node times that sleep. Passing the sleeper over begins a new one. A failover adds up to a second.

**Test.** The two `LateAnswers.ATimeOut*`.

**Cost.** A time-out ends later by the time of one call.
