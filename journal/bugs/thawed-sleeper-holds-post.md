# A sleeper that was once frozen is never passed over

A model tester found this in [the fix for stopped sleepers](stopped-sleeper-is-counted.md). It is open, and no release had it.

**How it shows.** A `semop` slept through a freeze. Its node crashed 5 s later, and a post then waited for up to 2.5 s, where 0.6.0 took 0.06. No answer was wrong.

**Cause, by reading.** A parked call is shown to its home as asleep, and stays so once its thread is back.

**Our mistake.** The fix had reworded the guarantee to allow this. The old words are back.

**Untried.** The home could forget that showing when the thread returns, unless a program has seen it.

**Test.** `test_a_dead_sleeper_is_passed_over_though_it_was_once_frozen` in tests/known/test_outages.py, which is expected to fail.
