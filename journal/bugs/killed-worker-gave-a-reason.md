# A worker that was killed as it started said that it would stay

`spread.habits` failed once on a busy machine, in `signals_during_the_start`. The statuses were right, but standard error said that a worker "cannot run keyspan-spread".

The tracer takes several steps to make a worker execute its stand-in. A SIGKILL between two of them makes the next one fail, and every failure was reported as a reason to stay.
The tracer now speaks only if the seccomp notice is still valid, or if it could restore the registers. Neither holds for a killed process.

The old test kills through Keyspan after a random pause, so it seldom hit that moment. `test_a_worker_that_is_killed_as_it_is_diverted_says_nothing` waits until the worker is in its `arch_prctl`, and kills it through a pidfd.
It failed in two of three runs before the fix, and in none of over 20 after it.
