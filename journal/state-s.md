# What state S promises

## Problem
On Linux a process shows S in `/proc` only once its call has blocked, and test suites wait for that. Here it slept
earlier. `tests/clients/watcher.c` forks, waits for S and then calls `IPC_STAT` or `IPC_RMID`. On 0.3.0 it was wrong in
72 to 165 of 200 rounds, for `shmat`, `semop` and `msgrcv`, dynamic and static. The causes:

- a thread's first call sleeps until it has a slot, and `shmat` sleeps between its steps;
- the agent took a batch of calls in slot order;
- a static program sleeps while the seccomp filter reports a call.

## Options
Only the last was built. The others were ruled out by reasoning.

| Way | Why not |
|---|---|
| spin until the call has taken effect | burns a core whenever the home is slow |
| wait in state D behind a `vfork` child | a process and a second wake-up for each call, and a group stop never completes |
| wait in state D on a userfaultfd page, through `MADV_POPULATE_READ` | complete for calls, but it adds two page-table changes to each, needs a notice from the home that a call sleeps, and no signal or freeze can reach the thread meanwhile |
| a barrier in the shim's `read` of `/proc` | `fscanf` reads inside libc |
| order the watcher behind the call | chosen |

Each call carries the time-stamp counter of its start, and a batch runs in that order. A call that may sleep before it
is submitted announces its object first: in the Hello, or in the slot for `shmat`. After collecting a batch the agent
asks once whether any Hello waits, and holds later calls on an announced object. A call costs no new wake-up or hop; a
batch costs one `epoll_wait`.

## A wrong guess
For static programs the tracer first held a reader of `/proc/PID/stat` until reported System V calls had been announced.
That left 9 and 2 wrong rounds of 200. The explanation that fitted: glibc's child of `fork` calls `set_robust_list`, which the
filter reports too, so the S came before any System V call. No ordering can mend that. Now the tracer changes the S in
the reader's buffer to R if the subject passed through the tracer during the read, which is a state that it really had
then. After that, 2,400 rounds had no wrong one, at a load of about 50.

## What is left
S also shows during an earlier call that does not block, and during a page fault, and the watcher is ordered only behind
the call that is under way. A watcher's call from another node can overtake a call that is slow to reach the home. A
static subject's wait in the filter is hidden only from a static reader under the same `keyspan run`. The wait in
state D would close the first two.
