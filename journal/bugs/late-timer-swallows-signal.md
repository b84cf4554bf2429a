# Putting a timer off lost another signal of its number

A model tester found this in [the putting off of timers](alarm-jump-loses-message.md#a-call-that-has-taken-effect). No release had it.

**How it showed.** A `sigqueue`, or a second timer's signal, came during the same call as a timer's, and was never handled.

**Cause.** The shim took back the first signal of that number. The tracer also put a caught one behind the other, where SIGALRM merges.

**Fix.** A timer is put off only if its signal is the only pending one of that number.

**Test.** `test_two_timers_that_share_a_signal_are_each_handled_once` in `clients.overtaken_calls`. **Cost.** Such a timer's handler can jump past a result, as in 0.6.0.
