# A spread worker's output came late, torn or not at all

A model tester found or took up these faults in [spreading](../decisions/spreading-workers.md), before its first release. The tests are in `spread.streams`, but for the last.

## A call overtook the output
A worker wrote a result to a forwarded file and then called `semop`. Its master found the file short. If the master then killed the worker's group, 95,200 of 300,000 bytes never came.

The host's agent now holds a guest's call, if it can announce anything, until a `Sync` has followed the output to the stand-in and come back. It finds the guest by the caller's cgroup, so children count too.
One `poll` of an epoll and an eventfd, which it shares with the runner, tells it that nothing was written, so a silent worker pays no round trip. We did not time a call that does wait.

The stand-in answers even if a pipe is full. Otherwise a master that reads only after the `semop` would hang, whenever another thread of the worker had filled that pipe. A thread that is killed or stopped as it waits gives its call up.

## Records were torn
Linux keeps a write of any size to a regular file whole. Pieces of 4,096 bytes mixed up three workers' traces of 6,240 bytes in their common standard output.

The pipe for a regular file is now in packet mode, so a short packet ends a write. So does the last packet in a pipe that was never full. The runner keeps other pages for up to a second, or 512 KB.
We first took "never full" from one look at the pipe, which still tore 14 of 1,464 records: a writer that has been woken may not have run yet. Packets are now counted since the pipe was last empty.
On a busy machine, 100,000 short lines took 1.09 s against 0.89 s before, and 40 MB in large writes 0.52 s against 1.25 s, in one run each.

| Rejected without being built | Why |
|---|---|
| A memfd in place of the pipe | Nothing would slow a fast writer, and its seeks would succeed but do the wrong thing. |
| A `SOCK_SEQPACKET` socket | A large write fails, and so does opening `/dev/stdout`. |
| For a worker that polls shared input, a copy by `tee` that is consumed later | Two readers could get the same bytes, and a terminal has no `tee`. This stays a known issue. |

## Root's log kept workers at home
A job that root started with `>> log`, and that then changed its user, was not spread, since the user could not open the log again. Such a file is now forwarded.

## A worker had its agent's keyring
An ordinary user's worker could read a key in the session keyring of whoever had started the agent. Each guest now gets a new one. The test is in `spread.placing`.
