# Freezing and fencing a node's programs

## The problem

A program reads mapped pages without making any call, so nothing can ask it to check the lease. Yet the council
may apply a node's SEM_UNDO and give away its pages only when its programs cannot act. Killing them at the
lease's end would be safe, but then a network outage of a few seconds would end every job on the cluster.

## What we built

The warden keeps one rule: **the programs are frozen, or a kernel timer is set to kill the warden at the lease's
end.** The pid namespace's init dies with the warden, and the programs with init. It freezes a tenth of a lease
early and disarms the timer only afterwards. On renewal it arms the timer and thaws only afterwards. It can
therefore be stopped or killed between any two instructions.

| What fails | What the programs see |
|---|---|
| the lease is not renewed, or the agent is stopped | a freeze, then a thaw or SIGKILL |
| the warden is stopped | SIGKILL at the lease's end |
| the warden, init or the agent is killed | SIGKILL at once |

`tests/cli/test_warden.py` has each row, with programs that spin and store the time in a mapped file.

## Choices

**How the warden is started.** It has to share the agent's descriptor table: when the last descriptor of a
userfaultfd closes, absent pages read as zeros, so somebody must hold them all until the programs are dead.

| Option | Why not, or why |
|---|---|
| a program of its own | exec ends the sharing, and passing each descriptor leaves a gap after a fork event |
| a clone that shares memory too | the out-of-memory killer ends every process that shares the memory, so the likeliest death would take both |
| a clone with a copy of memory (chosen) | it must not allocate, since another thread may have held a lock; and it would pin a copy of the heap, so it discards large anonymous mappings first. A lone warden's proportional size was 222 kB |

Only the last was built.

**The anchor.** We first thought that two holders of the descriptors were enough, and that killing both at once left
a gap of microseconds that nobody would hit. A test said otherwise. With 16 programs waiting for a page, killing the
agent and the warden together let programs read a zero, and print it, in 3 of 6 runs. A dying process closes its
descriptors before it signals anyone, and that goes for init too. So init now starts one more holder, with the
highest pid of the range. The kernel kills a namespace in the order of pids, so every program has its SIGKILL before
the anchor does. The same test then passed 40 of 40 such runs.

**Many cgroups, one warden.** Programs stay in their job's cgroup, so there is a child cgroup for each job, and the
set changes while the warden runs. The two processes cannot share a lock, since either may be stopped while
holding it. They use Dekker's order instead: the agent changes a slot and then reads `frozen`, and the warden sets
`frozen` and then reads the slots. If the agent sees it set, it holds back new programs and keeps old descriptors
open. Without the second half, the warden could write "1" to a number that by then is a socket.

**Programs that leave their cgroup.** A login manager, or a user with a delegated subtree, can move a process.
The freeze would miss it, and the warden would disarm the fence regardless. So before disarming, the warden reads
the node's own /proc and kills whatever is outside its cgroups. Letting the fence fire would be simpler, but would
kill every job on the node for one process.

**Hiding the freeze.** The freezer makes epoll_wait, sigtimedwait and timed receives fail with EINTR. A throwaway
child of the warden attaches to each frozen thread and turns that result into ERESTARTNOHAND. It is a separate
process because a tracer cannot detach from a thread that never stops, while a dead tracer releases all of them.
It starts at the freeze, so the thaw seldom waits for it. With it taken out, all three cases of
`test_a_sleeping_program_cannot_tell_that_it_was_frozen` fail.

**When programs count as gone.** Init's exit is the natural sign, but init waits for every process to be reaped,
and a `keyspan run` stopped by Ctrl-Z reaps nothing. One suspended job would have kept its node out of the cluster.
So a second after the kill, empty cgroups count too.

## What remains

- A call that is restarted after a freeze starts its time-out again.
- A thread that a debugger already traces keeps its EINTR.
- Later changes: [killing the anchor too](../bugs/zeros-after-kill.md), [moves between cgroups](../bugs/moved-process-unfenced.md) and
  [a stop during a freeze](../bugs/warden-stopped-while-frozen.md).
