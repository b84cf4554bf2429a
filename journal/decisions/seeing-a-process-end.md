# Seeing a process end

The exit bell, and the settling in `wait` and `read`, have been deleted. [Held exits](held-exits.md) replace them.

## Problem
On Linux, undo is applied before anyone can see that the process has ended. A socket cannot tell the agent, since
programs close all descriptors and undo outlives exec. A pidfd is ready only after the dead process's pipes read EOF.

## The exit bell
Each process leaves an adjustment on a real semaphore, which the kernel applies before it closes any file. The agent
reads it after collecting a batch of calls and before forwarding them.

| Form | Verdict |
|---|---|
| one semaphore | says that someone died but not who, so each death costs a look at every process |
| one for each undo list, trusted | exact, even for CLONE_SYSVSEM, but every user must be able to write the set, and so could release another's locks |
| a total and 255 buckets by pid, as a hint | chosen |

A ring sends the agent to `/proc` for the few processes in that bucket. A false ring costs time, and a muted one
leaves the death to the pidfd. 900 sleepers with undo were released, exited and were reaped in 150 ms, against 16 ms
on the bare kernel, at a load of about 35 on 32 cores.

## What the bell does not cover
The first guess was that ordering each node's calls behind its own deaths was enough. Both testers showed otherwise.

- `process.killed_in_mid_call` failed: a parent reaped its child, told another node through a pipe, and that node
  read the semaphore before the undo had arrived. So the shim wraps the `wait` family, which now returns only when
  the homes have confirmed. That makes shells talk to the agent, so `wait` and `kill` do without it if it is absent.
- The differential tester saw a socket close from outside the cluster and asked another node at once: 6 mismatches in
  21,016 calls. Nothing in user space can hold back a killed process's sockets, so this is a listed difference. The
  tester now makes one call through the dead process's node first, which still fails if the bell is late. After that:
  no mismatch in 201,547 calls.

That made the tester weaker than the requirement, which is that the undo is in effect when the pipe reads EOF. A reader
could see EOF, tell another node by TCP, and that node could miss the undo. So the shim's `read` now waits for the homes
when it finds the end of a pipe or socket, as `wait` does. The tester's extra call is gone: a process on the dead one's
node reads such a pipe, makes no System V call, and the next step goes to any node. Running the undo before a voluntary
exit was rejected, because stdio is flushed after the last hook, so a lock would be released before the data it guards
was written. The other routes were closed later, from the observer's side: see [ordering-ends.md](ordering-ends.md).

## Exec
The kernel gives no event. An open `/proc/PID/pagemap` stands for one address space, and reads as empty once that is
gone. `/proc/PID/mem` does too and was used first, but it takes the program's memory lock. The shim announces an
exec so that the agent looks at once; a slow sweep finds the rest.

## Signals from other nodes
A signal sent by the agent has `si_pid` 0, because the agent is outside the pid namespace, and programs reply to
`si_pid`. So the agent clones a short-lived process into the namespace, with the sender's pid (`set_tid`) and user
ids, and the kernel makes its own permission check. That process would swallow a quick reply, so the shim routes
`kill` by the node's pid range and not by trying the kernel first.

## A child that is killed before it runs
`segments.fork_and_exit_leave_marks` once failed 8 of 30 runs. The case kills a child of fork, and expects `shm_lpid` to
name it. A fork event does not say who the child is, and the pager learned that only from the child's first fault, so
a child killed before it ran left its parent's pid. The parent's return from `fork` now identifies the child. With that
step the case passed 400 of 400 runs; with only that step removed it failed 7 of 90, at that check.
