# A job's `--saves strict` was dropped in silence

Found by the model tester `clients`, at a site whose default is lazy. A static program dropped root and made a segment, which was lazy, and a crash lost its announced data.

**Cause.** The shim in a static program read `/proc/self/environ`, which a change of user forbids, and took the failure for an unset variable. A cleared environment had the same effect in any program.

**Fix.** The tracer reads the variables. If `KEYSPAN_SAVES` is unset, the nearest forebear that had it decides for strict, and failing that the job's `keyspan run`. A lazy choice is not inherited in that way, since losing it costs only speed.

**Test.** `test_a_choice_outlasts_a_change_of_user_and_a_strict_one_the_environment`, and `test_a_daemon_with_no_environment_keeps_its_jobs_strict_saves`. The first fix missed a tracer that the agent starts, as it does under a limit on CPU time.

**Cost.** A round trip to the tracer for each `shmget` that may create, unless the variable is set.
