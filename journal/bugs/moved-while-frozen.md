# A frozen program runs for an instant when it is moved to another cgroup

This is what remains of [moved-process-unfenced](moved-process-unfenced.md).

The kernel wakes the moved process before it tells anyone, so that process runs until the warden's SIGKILL arrives.
The first and the last of these ways were built, and only the last was kept. The test machine's kernel refused the fourth.

| Way | Why not |
|---|---|
| keep every frozen thread in a ptrace stop too | eight programs that were moved half a second into a freeze then never ran. But SIGTERM no longer ended a frozen program, which is the commoner case. It also cannot hold a traced program, nor any until it has been seized |
| leave a SIGSTOP pending | only SIGCONT takes it back, which programs see |
| `bpf_send_signal_task` at the tracepoint | needs Linux 6.13, and still follows the wake-up |
| an fentry program on `cgroup_leave_frozen`, which runs in the thawed thread | it should be exact, but loading even an empty one gave EPERM, so it never ran. A function takes 38 programs, so a machine's nodes would also have to share one |
| poll `/proc` | the gap is the period, and 150 local nodes would poll at real-time priority |
| wake the warden from the tracepoint | chosen |

## A second try at the exact hook

On Linux 7.3, as root, libbpf found `cgroup_leave_frozen` in the kernel's BTF. Loading a two-instruction fentry program for it gave EPERM again, with an empty verifier log. We did not find out why.
So the hook remains unbuilt, since it could not be tested. This does not show that no fix exists: on a kernel that accepts fentry programs, that one should send SIGKILL to a thread that thaws while its node is frozen.

## Verdict: tried and failed

The hook was not tried a third time. Two ways that need none were weighed, and not built:

| Way | Why not |
|---|---|
| take the segments' pages out of the programs' tables at the freeze | it needs the agent, whose stall is the usual cause of a freeze. The warden has a tenth of a lease, and may wait for no lock of a program's. The program would still act under a lock that has passed on |
| a hardware breakpoint, with SIGKILL as its signal, where each frozen thread will resume | a signal that comes during the freeze makes it resume in a handler, whose address cannot be read from outside. A debugger may have the registers |

Only killing in place of freezing is exact, and a 3 s loss of the council would then end every job.

**No longer a known issue.** What is left is not fixed, and is now among [the assumptions](../../docs/guarantees.md#what-is-assumed). See [the verdict](../decisions/refuting-known-issues.md), which also names the test of what holds.
