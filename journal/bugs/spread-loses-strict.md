# A spread worker lost its job's strict saves

Found by a model tester, at a site whose default is lazy. A spread worker without `KEYSPAN_SAVES` in its environment made lazy segments.

**Cause.** Such a program [takes the choice](static-daemon-loses-strict.md) of its forebears or its tracer. On another node it has none of the first, and a new tracer.

**Fix.** The stand-in asks its own tracer, and the launch carries the answer to the new one.

**Test.** `test_a_worker_with_no_environment_keeps_its_jobs_strict_saves`.

**Cost.** A round trip to the tracer for each launch.
