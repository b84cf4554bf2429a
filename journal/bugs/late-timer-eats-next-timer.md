# A call waited for its own alarm

A model tester found this in [the putting off of timers](alarm-jump-loses-message.md#a-call-that-has-taken-effect). No release had it.

**How it showed.** An alarm was put off and cancelled. The next call set one of 40 ms, and timed out without being sent.

**Cause.** A call first waits for a timer that was put off, and took any sooner setting for that one.

**Fix.** The timer must be due when the shim set it to be, to within the readings of the clock around both steps.

**Test.** `test_a_call_does_not_wait_for_a_timer_that_was_set_anew` in `clients.overtaken_calls`. **Cost.** Two readings of the clock for each timer that is put off.
