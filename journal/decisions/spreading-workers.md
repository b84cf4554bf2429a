# Spreading a suite's workers

## Problem
A suite for one machine starts its workers with `fork` and `exec`, so under Keyspan they all stayed on one node. A model that tried Keyspan as an adopter put an ssh wrapper in `PATH`.
Pids as message types, `kill(getppid())`, inherited pipes and exit statuses all broke, and Earthworm's `restart` left two writers on one ring.

The rule is that a worker runs elsewhere only if it can be carried, and otherwise stays and says why. [The manual](../../docs/spreading.md) lists the differences that remain.

## The design
    parent ── stand-in ── origin's agent ── host's agent ── runner ── guest

The process that made the `exec` stays, as a stand-in, so the kernel itself keeps the parent, `wait`, SIGCHLD, the group and the job's cgroup right. The guest gets the same pid through `clone3`.
That pid is free on every other node, since each has its own range, and `kill` from anywhere already finds the origin. The agents' links carry the rest, so there is no new port or key.

## Where the exec is caught
| Option | Verdict |
|---|---|
| The shim's wrappers | Not built. `posix_spawn` has its own `exec`, a static caller has no wrappers, and ENOEXEC and the search of `PATH` would have to be imitated. |
| The shim's constructor in the new program | Not built. Other libraries' constructors would run twice, and a static worker has none. |
| **The tracer, at the `arch_prctl` by which it already hears of every start** | Chosen. The real `exec` has succeeded, and none of the program's code has run. |

The tracer gives the process a descriptor of the stand-in's program and has it call `execveat`. The job's plan is in the environment and not in the tracer, because a `keyspan run` in an ssh session is served by the session's tracer.
A process with an empty environment takes its nearest ancestor's. Each start of any job now costs one more read of `/proc/PID/environ`.

## Signals
The stand-in blocks everything and passes it on. That alone is too late: after `kill(worker, SIGTERM)` and a `msgsnd`, the dying worker would take the message.
So on a node that has spread anything, `kill` then asks the agent to *flush* the stand-ins that it may have hit, and returns when their workers have the signal. Routing a worker's pid straight to its host would have needed a second way for groups.

- Nothing in a signal says whether it was for the group, which decides whether the worker's children get it. Each stand-in has a witness, as `keyspan run` does. So a worker takes two pids at its origin.
- A SIGKILL that names the worker, from inside Keyspan, goes to the guest alone. At first it killed the stand-in, which lost output whose `write` had returned, and took the worker's children along.
  Any other SIGKILL is seen as the stand-in's exit begins. The agent holds that exit until the guest has been reaped, or its node expelled.
- Nothing reports SIGSTOP. The agent looks every 2 ms while a flush waits, and otherwise at 64 stand-ins every 100 ms.
- A relay cannot take a guest's pid at the origin, since the stand-in has it. So the stand-in sends its worker's signals there, and `si_pid` is right.
- The guest's process group is led by a zombie child of the runner. If the guest led it, its `setsid` would fail, and if the runner were in it, root's SIGSTOP would stop the runner.

## Ends
A guest's exit is [held](held-exits.md) like any other, so its runner's `waitpid` already comes after the undo. A node that is killing its programs may let them go sooner. It therefore reports nothing more, and the origin learns from the map.
Each guest has its own cgroup, which the runner kills when the stand-in has gone or its node is expelled. If a guest leaves children or unread output, the stand-in forks an heir for them and ends at once.

## Files
This was the first design. [Every forwarded file is now a FUSE stream](spread-streams.md).

- **Output** goes through a pipe of one page, so each piece ends where a write did, and the stand-in writes each piece whole. That keeps `PIPE_BUF`, and a log that all workers share keeps its one offset.
  Since then, [calls on files wait for the stand-in](../bugs/spread-output.md).
- **Input that others share must not be read ahead.** Every worker inherits its master's terminal, and many keep the reading end of their own result pipe. We first had the pipe send SIGIO as its reader goes to sleep, as we remembered Linux doing.
  The test hung on Linux 7.3, and we did not look for the cause. The runner now reads `/proc/TID/syscall`, after 1 ms at first and then up to every 128 ms.
- **A shared offset cannot be carried.** Copying it is silently wrong for workers that write in turn, and writing it back at the end helps only those that never overlap. So such a worker stays.
  But Earthworm's `startstop` leaks its lock file and a pipe into every module, so all of them stayed. Hence `--loose-files`.

## Rights
The origin's agent reads them from the kernel, since any process can connect to its socket. A guest descends from an agent, so it would shed any confinement of its caller's. The agent therefore compares the caller with itself:
root, mounts, user and network namespaces, `no_new_privs`, the number of seccomp filters, capabilities and the security label. Limits come from `/proc/PID/limits`, which needs no capability.
Other local clusters' `/dev/shm` mounts come and go, and made some of the benchmark's workers stay, so those are left out.

The first version missed three ways to confine a caller: cgroups, processor affinity, and a mount that it had removed.

- Copying a cgroup's limits would give each worker the whole job's allowance, and cannot copy a BPF filter of devices. So a limit keeps the worker at home, unless the job has a cgroup on the other node.
  Slurm makes one for adopted processes, the `extern` step. We took its layout from memory of Slurm's, and tested only against an imitation under cgroup v1's memory controller. If the path is absent, the worker stays.
- systemd gives every user a `pids.max`, which would have kept every worker at home. So only one under a tenth of the machine's tasks counts.
- Processors are carried by number, and only if the caller has fewer than its agent.

With `spread = "slurm"`, the host looks for the worker's key space in the notes that Slurm's prolog leaves. That asks no Slurm daemon, and only the job's owner can enter that space.

## Measured
All on 3 cores of a machine at a load of 50 to 80, one run each, with `bench/spread`. A start lasts until every worker has attached the segment. "One node" is the same suite under Keyspan without `--spread`.

| Workers, nodes | Kernel | One node | Spread |
|---|---|---|---|
| 300, 15, under `perf`, first version (two runs) | 0.29, 0.38 s | 3.8, 4.5 s | 10.0, 9.9 s |
| the same with Abseil linked statically, and loads refreshed in the background | 0.18 s | 5.5 s | 7.5 s |
| 900, 30 | 0.53 s | 6.5 s | 22.8 s |

The static link took the stand-in and the runner from 32 to 19 ms of processor time for each worker. The refresh was not timed by itself.
The cores were saturated, so 900 workers cost about 68 processor seconds, or 2.1 s on 32 cores if it all ran in parallel. It does not: the origin's agent took 6 ms a worker, and its tracer 2 ms.
At that speed the agent alone needs 5.5 s. So the goal of 900 workers on 150 nodes in 5 s is in doubt until it is run on 32 idle cores.

The largest single cost is now 9 to 11 ms in each guest's tracer, which decodes libc at the first `shmat`. One tracer for a job's guests on a node, or a cache in the run directory, would end that.
One forwarded pipe carried 76 MB/s.

Earthworm's `startstop` ran `tankplayer` and `sniffwave` on two other nodes, with `--loose-files`. `restart` replaced the module and left one writer, `pau` ended everything, and all 600 packets matched the kernel's run.

## Tests
`tests/spread`. Each habit runs on the bare kernel first, and must print the same with every worker on another node. All ran on local clusters, so no test has met NFS, real Slurm or a second kernel.
They also passed with 18 busy loops on their 3 cores. A killed runner or warden, a stopped agent and a shutdown were each tried once, and have no test: the workers looked killed, and a surviving parent saw their undo.

## What is left
- **Shared offsets of other files than standard output.** [Forwarded files](../bugs/spread-output.md) could carry them, but lack `mmap` and seeks through copied descriptors, so such workers still stay.
- **A terminal.** The runner would make a pseudo-terminal, and copy modes and size.
- **Later changes.** A guest's `setpgid`, `setsid` and `setuid` could be repeated by its stand-in, and `/proc/PID` be mirrored from the host.
- **Root's own Landlock rules, and secure bits that have not yet taken effect,** are not seen by the comparison. Other users need `no_new_privs` for Landlock, which is.
- **`fork` without `exec`** needs the process's memory copied.
