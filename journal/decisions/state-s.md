# What state S promises

## Problem
On Linux a process shows S in `/proc` only once its call has blocked, and test suites wait for that. Here it also slept
while it got its slot, between the steps of `shmat`, in calls that do not block, in page faults, and while the seccomp
filter reported a call. `tests/clients/watcher.c` forks, waits for S and then calls `IPC_STAT` or `IPC_RMID`. On 0.3.0 it
was wrong in 72 to 165 of 200 rounds.

## Options
The last two were built. The others were ruled out by reasoning.

| Way | Verdict |
|---|---|
| spin until the call has taken effect | burns a core whenever the home is slow |
| wait in state D behind a `vfork` child | a process and a second wake-up for each call, and a group stop never completes |
| wait in state D on a userfaultfd page | two page-table changes for each call, no signal reaches the thread, and the filter's wait still shows S |
| order the watcher behind the call | covers only the call that is under way, and only on its node |
| correct what the reader reads | covers every kind of wait, and costs a call nothing |

## Ordering
Each call carries the time-stamp counter of its start, and a batch runs in that order. A call that may sleep before it
is submitted announces its object first, and the agent holds later calls on that object. This left a child that makes
several calls, one that faults, and a static child of a dynamic parent wrong in 30 rounds of 30. It stays for readers
that the shim cannot see.

## Correcting the reader
After a read of `stat` or `status` has given S, the shim asks the agent, and changes it to R unless the thread is truly
asleep now. R is always a fair answer otherwise: the thread would have been running on Linux during that read.

| The thread | Answer |
|---|---|
| its `wchan` is in the filter or in a userfaultfd | R |
| has a Hello waiting, an `shmat` open, or a call that cannot block | R |
| is in a call that can block | S once a ping has come back from the home behind it, and the call is still open |
| anything else | S |

The ping also orders calls from other nodes, and copies of `/proc/PID` for other nodes get the same review. A static
reader runs the same code in a visit, which replaced the tracer's own patching. `fscanf` reads inside libc, which first
seemed to rule this out; but `fopen` can return a cookie stream for these two files. All 14 new cases in
`tests/clients/test_asleep.py` that failed before now pass.

## Wrong guesses
- Holding a static reader until reported System V calls were announced left 9 and 2 wrong rounds of 200. glibc's child of
  `fork` calls `set_robust_list`, which the filter reports too, so the S came before any System V call.
- The first review took a Hello's announcement for an open `shmat`, so a thread that had made one call showed R for ever.
  The conformance suite hung on it.

## What is left
Not corrected: a reader outside `keyspan run`, one that uses `fdopen` or an inline instruction, and a static reader
that uses `pread` or has no System V calls of its own. A sleeper whose home is out of reach shows R, after up to 0.2 s.

`readv` is now corrected too. For a reader outside Keyspan, no code of ours runs in the reader, so the caller itself would have to show R or D. The table above rules out
each way to do that. That is `state-s-in-a-call`.
