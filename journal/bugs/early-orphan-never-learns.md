# A program whose launcher ended before `keyspan run` started never learns of it

**Found by** the model tester `b5-clients`: after `sh -c 'keyspan run -- worker &'`, `getppid` stayed 4194304, 6 times of 6. Linux gives 1. **Open.** No fix was built or tried.

**Cause.** `keyspan run` takes the process that adopted it for its launcher, and the tracer watches that one.

**Test.** `test_a_program_sees_that_its_launcher_ended_before_it_started` in `tests/clients/test_launchers.py` is expected to fail, as a case of [own-death-signal-never-comes](own-death-signal-never-comes.md).
