# An exit waits for a file server that waits behind it

## How it showed

Six tests of pinned pages in a row timed out on a shared cluster. The test before them had ended a job of two processes: a FUSE server, and a threaded program with asynchronous transfers in flight to it.
In a loop on a busy machine, about one such end in 50 to 100 left the node unable to end any process.

## The cause

The kernel's stacks showed a circle of waits.

1. One of the program's threads was held in the write of its accounting record, [the late hold](../decisions/held-exits.md). That holds the node's accounting lock.
2. The agent kept it there until its pages were saved, and one of them was pinned by a transfer.
3. The transfer would end when the server's descriptors closed.
4. The server had been killed, and was waiting for the accounting lock, which comes before that.

The program's first thread had an exit word, which should have spared it that hold. But the kernel has the record written by the last thread to *begin* its exit, and that thread can overtake an earlier one on its way to its word.
The agent let a record pass only if a word was held already. In the other order it began the exit at the gate, and stayed there. Of five hangs, one had the first thread at its word, and four had it past its word, in `exit_aio`.

We found two ways past a word, and did not trace which one those four took.

- If the gate's exit had been reported by then, the agent no longer knew the process, and answered its word at once.
- The agent judged from `/proc` whether the other threads were dying. One that has just called `exit_group`, or taken a fatal signal, looks alive there for a moment. That is by reading: we could not provoke it on a kernel without preemption.

## The fix

An exit does not begin at the gate while another thread of the process still has its memory, since that thread may yet come to a word. If it does, the gate opens. Every such thread is in its exit already, so the wait is short.
Whether the process is ending is now read from the kernel's own flag, by the BPF program that checks credentials.

| Way | Result |
|---|---|
| A time-out | Not built, since it would let the exit go inexactly. |
| A word for every thread | Not built. Each `pthread_create` would wait for the agent, and threads from a bare `clone` would still have none. |
| Begin the exit at the gate, and open the gate when a word comes | Built first. It failed the new test, because an exit with nothing to save is reported at once, and its word then found no process. |
| Wait at the gate until no word can come | Chosen. |

Eight clusters on four cores ended that job over and over. Five of them hung before the fix, in 795 ends. After it, none did in 2,213. In the last 1,282 of those, a temporary log showed that no known process stayed at the gate at all.

## Wrong guesses

I blamed the rule that an exit waits for a pin while any process stays. The build before that rule hung in the same way, after 52 runs.

The first test ended 300 threaded processes at once during a cut, and passed without the fix. The present one ends them one by one, and slows the first thread with robust mutexes that it must fault in before its word.

## Tests

`test_a_threaded_exit_holds_no_other_whichever_thread_is_last` failed 4 runs of 4 without the fix. `test_a_job_ends_together_with_the_file_server_that_its_transfers_need` is the original job.

## What is left

A process with no word at all still waits at the gate, so it can close the same circle. That is `bare-exit-holds-others`.
