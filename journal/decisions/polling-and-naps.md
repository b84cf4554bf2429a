# Polling through steady traffic, and naps in a crowd

This follows [polling-and-previews.md](polling-and-previews.md) and [waking-cold-cores.md](waking-cold-cores.md).
All figures are from eight cores of a 32-core KVM guest (AMD EPYC) that was compiling on all its cores, with a load average of 25 to 140.
One binary's time varied by up to three times within the hour. So variants took turns, each figure is one run, and only large ratios mean anything.

## Polling

An agent polled only for a message that was known to be near: a claim, a grant, or the next of back-to-back calls. A hand-over or a paced call therefore woke every agent on its way.

An agent now also polls for 10 ms after any message of a call or a page, if such messages have mostly come within 10 ms of each other. That costs up to a core, so it needs all of these:

- The agent may use eight cores or more, and an eighth of them are spare. A core's second hardware thread does not count, since polling there slows the first.
- Hardly anyone else runs on the agent's own core. Pollers that share a core give way to each other within microseconds, which no clock tells from an empty yield, so the agent counts its context switches.
  This is the only measure that an agent confined to some cores has, besides the old one of long absences.
- The network's round trip is under 0.5 ms. Otherwise a wake-up is a small part of a hop.

| 4 nodes, p50 in µs | Before | Polling |
|---|---|---|
| hand-over | 619, 639 | 257, 270 |
| `semop`, 1 ms apart | 377, 553 | 203, 247 |
| lock, change 16 pages, unlock | 1,369, 1,541 | 867, 1,051 |
| the same, contended | 2,457, 2,368 | 2,004, 1,443 |

With eight ranks on the eight cores, `farm` took 0.67 and 0.71 s before and 0.66 and 0.79 after, the 3D stencil 1.20 and 1.51 against 1.09 and 1.29, and `pipeline` 0.87 and 0.95 against 1.05 and 1.04.
Two more runs of `pipeline` with polling, and another congestion control, took 0.78 and 1.01. So no loss was shown, but one of a tenth cannot be ruled out. The agents used half as much processor time again in `farm` and `pipeline`, on cores that the ranks had left idle.

Polling after *any* work, as first tried, was not kept: the council's renewals would keep a large cluster's voters polling for ever.

## Naps

With 38 nodes on eight cores, as crowded as 150 on 32, a call cost the agents ten times what it does on four nodes. The profile is flat: each agent wakes for a message or two, and misses every cache.
An agent that sleeps for a while after its turn, watching nothing, is woken by no sender and takes several messages at once.

| `mix`, share of a quarter of the load that was held | No nap | 0.3 or 0.4 ms | 1.5 ms |
|---|---|---|---|
| fixed naps, plain build | 0.62, 0.60 | 0.63 | |
| fixed naps, [guided build](an-optimised-agent.md) | 0.65, 0.73 | 0.80, 0.90 | 0.96, 0.96 |
| p99 of a `semop` there, ms | 35, 28 | 28, 23 | 10, 10 |

The first row nearly ended the idea. A nap does nothing until it is as long as the wait for a core that the agent has anyway, and that depends on the machine.
So the nap follows the kernel's figures for the thread: every 10 ms it grows by 0.1 ms if the thread waited for longer than it ran, and otherwise shrinks.

| Such naps, plain build | None | Up to 0.6 ms | Up to 1.5 ms |
|---|---|---|---|
| `mix`, share held | 0.34, 0.37 | 0.66 | 0.74 |
| `requests`, thousands of calls a second, of 35 offered | 10.5 | 8.2 | 13.3 |
| the same, of 21 offered | 7.7, 9.6 | 9.4, 11.6 | 16.2, 10.3 |

Growing already when the wait is half the running time held 0.54 of `mix`, in one run.

On 24 nodes, `farm` took 1.58 and 1.98 s without naps and 2.08 and 1.83 with them, and a 2D stencil 1.19 and 1.32 against 1.49 and 1.30. A thread's misses wait for each other, so an agent now naps only while three quarters of its messages are of calls.

Only a local cluster with over two nodes for each core naps. An agent on a machine of its own also waits for a core when its job fills them all, but then a nap would only delay that job.
Huge pages for the heap (`glibc.malloc.hugetlb=1`) changed the agents' time by 1%, with two clusters of 14 nodes running side by side.
