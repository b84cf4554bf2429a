# An agent that was short of descriptors killed programs, and one short of tasks ended

**Found by** the model tester `guards`, in 0.4.0. The shortages of tasks were found by reading.

**How it showed.** With a limit of 1,024, one user attached segments until the agent had no descriptor left. The next `shmat` of any user ended its program with status 125 and "the process has ended".

**Cause.** Each attached segment keeps a descriptor, with no bound. The agent then could not open `/proc/PID`, and took that for the process's end. Dozens of other reads of `/proc` would have been misread too.

**Fix.** Those reads now always have room. The kernel gives out the lowest free number, so the agent takes on no new segment once 6/8 of its table is full, and no new program or `shmat` past 7/8. Both give ENOMEM.

The same kind, for tasks:

| What ended the agent | Now |
|---|---|
| It could not start the warden or the server at its admission. | It keeps its shards, vote and unsaved pages, and tries again twice a second. |
| Each write to the council's log started a thread. | One thread is started with the agent. |
| The first use of a segment's file started the thread that watches its lock. | The same. |

**Tests.** `tests/guards/test_shortages.py`.

**Cost.** An `open` and a `close` for each `shmat` and each thread's first call. An agent holds a quarter fewer segments under one limit.

One user's segments could still use up the segments' part, which was [fixed later](user-takes-all.md).
