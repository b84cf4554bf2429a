# A sleeper lost its turn just after a signal that it ignored

**Found by** CI, once, on a slow host. In `held place`, a static program's first sleeper gets SIGWINCH, and a millisecond later a post woke the second sleeper instead.

## Cause
An ignored signal wakes a traced thread, as a thaw wakes any. Its call is then [parked](../decisions/held-calls.md) until the thread makes a new ioctl. The thread is not held meanwhile, so it may claim nothing,
and an offer that came just then withdrew the call. The design counted on parking to last microseconds. But the thread needs a core and, if it is traced, two turns of its tracer.

No planted delay was needed to show it. Stopping the tracer keeps a call parked for as long as a test likes. Reading each use of a parked call then gave more bugs of the same kind.

| While a call was parked | What happened | Now |
|---|---|---|
| An offer came. | The next sleeper got it. | The offer waits for the thread. |
| A second passed. | The call was withdrawn, as if a handler had jumped. | The agent looks at the thread. |
| `kill` sent a signal such as SIGHUP, which it ignores. | The call was withdrawn. | `kill` waits for the thread. |
| Its set was removed. | It got EINVAL. | It gets EIDRM, or 0 if it had been offered a zero. |
| Its thread was stopped. | Its `semop` started again. | It gets EINTR, if the stop lasts until the next sweep. |

A sleeper also lost its place whenever Keyspan's own tracer stopped it, as at another thread's first `SO_RCVTIMEO`. The agent took that for a debugger's stop. It now parks the call.

## Options
| Option | Verdict |
|---|---|
| Claim the offer, and keep the result for the thread. | A handler that jumps would lose the units, and a thread that was seen stopped would take them. |
| Decline it, as a frozen node does. | That passes the sleeper over, which is the bug. |
| Never park, and poll the held thread for signals. | It would show state D for the rest of its sleep, and hear signals late. |
| Let the offer wait on the node. | Chosen. To the home it looks like a slow network, so the protocol is unchanged. |

## When a parked call is given up
Each sweep, every 100 ms, withdraws the calls of stopped and dying threads. After a second it also withdraws one whose thread sleeps elsewhere or has used 200 ms of processor time, since a handler has then jumped.
A thread that only waits for a core or a tracer gets 10 s. Without that limit, a debugger could hold up a set's other users for ever. The node's own freeze does not count towards these times.

**Cost.** If a handler slips into the gap and jumps, and an offer comes too, the calls behind that offer wait for about a second.

## A freeze that the agent missed
The test of sleepers' places after a freeze still failed, in 9 of 79 runs on crowded cores and 7 of 8 under emulation. In each log that we read, the agent had noted neither the freeze nor the thaw.
By our reading it had found a renewal of its lease waiting, and the warden had thawed the node before the agent looked at its flag. So nothing excused the interrupt, and the warden's own ptrace stop passed for a debugger's.

The warden now counts its thaws, and the node counts as frozen until the agent has heard of the last one. A stop by any of Keyspan's own processes parks a call. The same crowded runs then passed 86 of 86.

## Tests
Seven cases of `clients.parked_calls` failed on the old build. `held socket` has the tracer's own stop. `Twin.ParkingChangesNothing` parks random calls, and compares the results with one machine's.
`test_an_agent_hears_of_a_freeze_that_began_and_ended_between_its_looks` in `cli.warden` has the missed freeze.

## What is left
- `GETNCNT` still counts a thread that is stopped from outside while it is parked, for 100 ms where it was a second. That is the row `stopped-sleeper-is-counted`. An exact count needs a new step in the protocol: the node would report each parking
  and its end, and a count would wait for the parkings that are older than itself. It was not built, since counts would then also wait for a node that froze between the two reports.
  A model tester also got that count after a `kill` from inside. It stopped a static program whose six sleepers kept getting ignored signals, and 3 of 1,395 stops were counted, against 53 of 2,100 before. None of 2,105 were in a dynamic program.
- An interrupt counts as the freezer's for 2 s after a thaw. We expected EINTR for a `semop` whose thread gets no core from the freeze until after then. That was wrong: in three runs a real-time loop kept such a thread waiting for 3 to 8 s after the thaw, and it slept on.
  The warden's finisher traces the thread until it has stopped, so its call is parked however late that is.
