# A static program's alarm was lost while its tracer was busy

Found by the model tester `clients`. A static master set an alarm and blocked, while its job's tracer scanned large workers. The handler ran, and the call slept on.

**Cause.** A call that was still waiting for the tracer started again after the handler, as if it were new.

**Fix.** The tracer marks such a call as it delivers the signal. The call may then succeed, but gives EINTR in place of a sleep.

**Test.** `test_while_the_tracer_is_busy`.

**Cost.** The tracer reads a thread's registers at each signal. The scans are as slow as before.
