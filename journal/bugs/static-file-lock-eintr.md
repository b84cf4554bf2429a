# A static program's lock on a free file gives EINTR

This is open, as `static-file-lock-eintr`. It showed in a test with a storm of signals, whose handler lacked `SA_RESTART`. Linux gives EINTR only to a lock that has to sleep.

**Cause, by reading.** The seccomp filter holds the call until the tracer has seen it, and a handler ends that wait. The tracer restarts such a call only if it could not have slept, and it counts every blocking lock as one that could (`may_sleep` in `host/tracer/concerns`).

**No fix was built.** Restarting every such lock would swallow an alarm that was meant to end the wait for a contended one. The tracer could instead try the lock without blocking, and give EINTR only if it is taken.

**Test.** `test_a_static_programs_lock_on_a_free_file_gives_no_eintr` in `clients.known_issues` is expected to fail.
