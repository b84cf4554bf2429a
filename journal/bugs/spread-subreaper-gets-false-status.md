# A subreaper got status 0 for a spread worker's orphan

**Found by** a model tester.

**Cause.** Orphans stay on the worker's node. The subreaper adopts the stand-in's heir, which stands for them all and ends with 0.

**Refused.** A worker stays on its node, and says why, if it or a forebear in its job is a subreaper. `/proc` does not show that, so the filter reports each `PR_SET_CHILD_SUBREAPER` to the tracer. The exact way would be an heir for each orphan, with that orphan's pid, before the worker's end shows. It was not tried.

**Test.** `test_a_worker_stays_below_a_subreaper_which_gets_its_orphans_status` in `spread.placing`.

**Other leads of that tester,** each seen once and not followed up:

- SIGSTOP and SIGCONT for its group give a worker a SIGCHLD, and `si_uid` is the worker's user in place of the sender's.
- `fstatfs` of a forwarded file shows no free space.
- A `sendfile` of 1 GB ignored an alarm for 22 s, and one fails after the first thread's `pthread_exit`.
- Under `ulimit -n 6`, a worker gives status 125 where it should stay on its node.
- After giving up root, a worker cannot open a `/dev/stdout` of mode 666. `coredump_filter` is not carried.
