# A first program's own `PR_SET_PDEATHSIG` does not fire when its launcher ends

**Found by** the model tester `t3-clients`, as a part of [orphan-never-learns](orphan-never-learns.md). **Open.**

**Cause.** The kernel ties the signal to `keyspan run`, which outlives the launcher. A signal that the launcher sets [does arrive](run-loses-parent-death-signal.md).

**Two designs were worked out, and neither was built.**

- The tracer hears each such `prctl`, and sends the signal itself. But every first program starts with SIGKILL as that signal, so that it dies with `keyspan run`.
  One that reads the signal and sets it again, as `setpriv --pdeathsig keep` does, would be killed when its launcher ends. The tracer would also have to follow each change of credentials, which cancels the signal.
- A thread of `keyspan run` is the parent, and ends with the launcher, so that the kernel sends whatever the program asked for. Then the initial SIGKILL must go, and a program would run on for a moment after its killed `keyspan run` had been reaped.

**Way round.** `setpriv --pdeathsig TERM keyspan run`.

**Test.** `test_a_program_gets_the_signal_that_it_asked_for_at_its_launchers_end` in `tests/clients/test_launchers.py` is expected to fail.
