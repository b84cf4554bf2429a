# A user's program outlived the launcher that it had asked to die with

**Found by** the model tester `t-clients`.

**How it showed.** A launcher set `PR_SET_PDEATHSIG` and executed `keyspan run`. For root the worker ended with the launcher. For an ordinary user it lived on, with its `SEM_UNDO` locks.

**Cause.** The set-user-ID exec of `keyspan-enter` clears that signal, and so does giving up root.

**Fix.** `keyspan run` hands over the signal and its parent's pid. `keyspan-enter` sets the signal again once it has given up root, and raises it if the parent has changed meanwhile. It then reaches the program like any other.
If only the launching thread ends during that start, and its process lives, the signal is still missed.

The tester also saw that a caller with ambient capabilities and the secure bit `keep_caps_locked` got status 125, which came from [an earlier fix](run-loses-ambient.md). It now runs without them, as in 0.4.0, and is told so.

**Tests.** In `tests/cli/test_run.py`: `test_the_signal_for_a_launchers_death_is_kept` and `test_ambient_capabilities_that_cannot_be_kept_do_not_stop_the_run`.

**Cost.** None.
