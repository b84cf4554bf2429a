# A unit test took a cgroup for empty once its process was reaped

**How it showed.** `CgroupKillerTest.RepeatsUntilTheCgroupIsEmpty` failed 7 runs of 700 on busy cores, with the killer's timer still set.

**Cause.** The test was wrong. On Linux 7.3 a cgroup can still say `populated 1` for a moment after `waitpid` has returned for its last process. The killer then rightly plans one more kill.

**Fix.** The test waits until the cgroup is empty. Its assertions are the same, and it passed 600 runs of 600.
