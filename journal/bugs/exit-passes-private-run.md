# An exit did not wait for a private run that was on its way

**Found by** a model tester, by reading. A unit test then showed it.

**Cause.** A process's next call forgot its private runs once none was kept any more, though their save might be unconfirmed. An exit or `shmdt` just then waited for nothing, so a crash could lose them after the end had been seen.

**Fix.** Such runs join the process's unconfirmed saves (`Releaser::is_exposed`).

**Test.** `LazyRelease.AtAnExitWaitsForAPrivateRunThatIsOnItsWay` in `unit.pages`, which failed before.

**Cost.** The process's next release waits for that save too.
