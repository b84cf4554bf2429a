# Serving a visit on the visitor's own core

A worker of the whole suite makes 35 visits to hot pages in each task of 25 ms. The agent's loop stopped, read and resumed the thread for each, which took about 140 µs of the loop.
The thread also slept twice, so its core halted and had to be woken twice.

## The floor

A visit needs one fault, one stop in which the thread's registers are replaced, and the hops of one replicated command: three, or two on a node of the chain.
A bare program timed the first two, with a thread that computes for 1 ms between faults. The machine is a KVM guest, without polling in its idle loop.

| Who stops the thread, in µs without the trip | p50 | Mean | In `PTRACE_INTERRUPT` and until the stop | Of 600 visits, those that moved the thread |
|---|---|---|---|---|
| a thread that polls on another core | 114 | 209 | 29 | 5 |
| a thread on the same core | 163 | 462 | 29 | 298 |
| **the same, in the scheduler's idle class** | **44** | **57** | 11 | 0 |

The kernel wakes a thread on an idle core if it can. So a tracer on the visitor's core drives the visitor away, unless it is of the idle class, which makes its core count as free.
With hops of 15 µs, the floor is then about 75 to 90 µs, and 3 ms for a task.

## Options

| Option | Verdict |
|---|---|
| Let the thread go on before its store is made. | Not exact. Its next system call, or its store to private memory, could be seen first. |
| Give a node the right to write a part of a page. | Not built. A crash would lose the status page, which the master reads just then. |
| Serve the fault in a signal handler of the shim, with no stop. | Not built. A system call whose buffer is in the page would get EFAULT, and a thread that blocks SIGBUS would die. |
| Patch the instruction into a call of the shim. | Not built. Programs and debuggers can see their code. |
| Send the command before the stop. | [Not exact](scripts-for-bursts.md#what-a-visit-costs). |
| A few threads that each own some address spaces. | Not built as such. They would wake halted cores as the loop did, and need cores of their own. The trial without lending, below, is near it. |
| **An escort on each core that has a frequent visitor.** | Chosen. It uses only time that the visitor has given up, so a job that fills every core loses none. |

The loop still reads all fault events, since a fork or an `munmap` must be known before the cache makes its next request. It also still decides, and sends the command.
`Visits` holds the rest and needs no state of the core. The loop has one object of it, and each escort has another.

## What it gained

These are runs of the plain agent on 32 idle cores, with 4 nodes and Linux 6.18. A task takes 27.8 ms on the kernel. Each run gave the kernel's image.

| A task, in ms | The loop alone | Escorts |
|---|---|---|
| **24 workers** | **115, 111** | **89, 93** |
| with 0.1 ms of delay | 174 | 124 |
| 8 workers | 54 | 49 |
| 32 workers, one for each core | 146 | 119 |
| 64 workers | 291 | 261 |
| 24 workers on 8 nodes | 81 | 74 |

| Variants, with 24 workers | A task, in ms | Visits with an escort |
|---|---|---|
| escorts that never lend their core | 110 | 78% |
| that wait 0.3 ms for the next visit, in place of 4 | 102 | 88% |
| that also keep the core awake for a thread that often misses | 91 | 97% |

The last gained 8% on a lone wait for a write right, and nothing on `pipeline`, the Fortran stencil or `eikonal`. [Its patch](escorts.patch) was dropped.

A lone heartbeat each 1.1 ms, from four processes on two nodes and eight quiet cores, took 213 to 245 µs at p50 on the loop. With escorts it took 115 to 153: 70 to stop and pack, 32 for two hops, and 8 to resume.

A later round had the rule for crowded machines, but its host was busy, and took up to 7% of the cores' time. A task took 176 and 120 ms with escorts, and 189 and 117 without. With delay it took 185 and 216.
Escorts rested for between a third and nearly all of those runs. So the gain needs a quiet host, and the rule has not been timed on one. The imaging job, with a worker on each of 32 cores, took 7.2 s both ways.

## What can go wrong

- **Starvation.** A thread of the idle class gets almost no time beside a busy one. So an escort has that class only inside one function, which takes no lock. The loop raises it again after 0.4 ms if it waits for it, and after 5 ms in any case.
  It then serves up to 127 of that core's visits itself before it tries again.
- **A crowded machine.** With a compiler on every core, four nodes that shared a spin lock made a quarter fewer visits with escorts, since those lack the loop's priority. So an agent weighs its escorts' delays against 0.2 ms for each visit, and rests them all for up to 2 s when they do not pay. The tables above are from before that rule.
- **The count of runnable threads.** An escort stays runnable behind its visitor, so the load average shows it. Agents read that count to decide whether they may poll, and so subtract their escorts. One in a local cluster takes the others to have as many.
- **The loop in the address space.** While the loop protects a page, the kernel counts it as a user of that memory, and an escort takes it for a sibling thread. So a visit that an escort declines is tried again on the loop.
- **A late loop.** A killed thread is let die once its command can no longer run. That time counts from when the loop heard of the kill, because the loop may send the command after the escort has seen it.

## Wrong guesses

We expected the stops to be most of a visit. With 24 workers they were a quarter. The trip took 770 µs at p50 and still takes 570, against 135 when the same workers only beat.
So a visit mostly waits its turn on three busy loops. The four hot pages of the suite lie in one extent, so one head and one tail serve all its visits, beside their own workers.
No other part of those loops is large: in a profile, grants, saves, proofs, calls and sending each had 4 to 5%.

## What is left

The goal is 1.5 times the kernel's time, and the suite takes 3.2. That needs about 40 ms for a task, and so 21,000 visits a second through one chain.

- **Give that chain's loops less to do.** Forcing the shards onto their helper threads gained nothing on the busy host, and was not tried on a quiet one.
- **Let one visit use several pages of an extent.** Two of the suite's stores under its lock are neighbours in the code, on different pages. That would spare a tenth of the visits.
- **A tally that calls `rand_r` on its caller's seed still takes three visits.** Each call stores to a live frame between two stores to the page, and [another process could see their order](../bugs/flag-passes-private-buffer.md).
- **Misses** still go through the loop alone. A lone wait for a write right took about 210 µs, and six writers on a node made 7,100 a second.

## Checks

`memory.escorts` sees an escort hold a visitor and end afterwards, a visitor go on beside a busy process on its core, and the loop serve alone with `worker_threads = 3`.
On eight cores or more, escorts also serve most visits of `memory.pinned`, with its signals, stops, kills, cuts and debugger. Seven of those cases and a small suite ran under TSan with no report about escorts.
The protocol is unchanged, so the simulator has nothing new.
