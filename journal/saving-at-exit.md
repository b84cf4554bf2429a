# Saving at exit

## Problem
One loaded run of the memory tests lost page 1,792 of a segment that a program had filled. The test crashes a node as soon as `keyspan run` has returned there. The same crashes lost nothing in 42 more runs.

Reading the code showed a window. An exit only *started* its process's saves, and `keyspan run` and `wait` waited for the undo and the detach alone, as in 0.3.0. On an idle machine the saves win the race against a crash drill.
With the node cut off at the exit, all three of `keyspan run`, `wait` and `system` reported the end within 0.2 s, with 600 pages unsaved (`tests/memory/test_last_writes.py`).
The failed run's output does not say whose segment it was, so this is the likely cause and not a proven one.

Two kinds of write right also outlived the process. Those that its threads had asked for ahead stayed out until they went quiet, and a patient request stayed at the shard for ever; the random page test met that. And a thread that was
killed in a fault was still given its page.

## Choice
When a process leaves a segment, its node stops its sweeps, withdraws what it has not used, and saves what it wrote. News of its end waits for everything of that segment that is then on its way back.

| Who waits | Verdict |
|---|---|
| the exit itself | nothing can hold back a killed process |
| everything on the node, as for undo | a save can take seconds, or last as long as a partition, and would stall other users. It would also deadlock, since saves wait for that barrier |
| only a `wait` that names the pid | `system`, `pclose` and `keyspan run` do not know the pid, and a shell need not reap every part of a pipeline |
| **that, and every observer in the same job** | chosen. A job is what one `keyspan run` started, found from a process's ancestors when it first calls |

`shmdt` does not wait. Its saves count towards its job, so they are done before the process's end is reported.

## Cost and limits
A job that ends with large private runs returns later, by the time that they take to save. One whose pages' shard is unreachable returns at the heal, or with status 125 if its node is expelled. SIGINT breaks the wait off.

A dead holder's undo, `shm_nattch` and `/proc` still show an end before its pages are safe. The undo must come first, since a saved page may show that its writer has died.
