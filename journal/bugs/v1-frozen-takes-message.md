# A thread that cgroup v1 had frozen took messages and locks

**This fix is deleted.** It is not needed with [held calls](../decisions/held-calls.md).

**Found by** us. We took it for a brief race that [just-frozen-takes-message](just-frozen-takes-message.md) had left, but the v1 freezer had never been run. It failed every time.

**Cause.** From Linux 6.1 that freezer leaves a thread in `sigtimedwait` where it is, and only its state turns to D. The probe looked for the freezer's own functions.

**Fix.** That wait is interruptible, so state D there means frozen. While the kernel hides where a thread in state D waits, it claims nothing and calls again, with no EINTR.

**Test.** The `frozen_by_v1` cases of `test_a_frozen_sleeper_takes_nothing_until_it_is_thawed`, which are skipped on a machine without that freezer.

**Cost.** A thread that has only just entered a real wait in state D loses its place among the sleepers.
