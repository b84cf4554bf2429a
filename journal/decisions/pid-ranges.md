# Keeping pids inside a node's range

## The problem

Programs use getpid() as a message type, so each node has its own range of pids, 4,000 by default. Linux has no
lowest pid for a namespace. It has a cursor, `ns_last_pid`, which threads advance too, and no event when it moves.
A shell loop passes 4,000 pids in seconds.

## Options

| Option | Verdict |
|---|---|
| set the namespace's `pid_max` to the range's end | the kernel wraps to 300, not to the range's start; before Linux 6.14 the setting is the whole machine's |
| fill the pids below the range | up to four million processes |
| trap every clone with seccomp | exact, but each fork and thread then waits for another process |
| the process connector or a perf event | every node on a machine hears every fork, or every program pays at each context switch |
| rewind the cursor from a 1 ms real-time poll | known to hold at 107,000 forks a second, but 150 local nodes would wake 150,000 times a second |
| **poll as seldom as the pids that are left allow** | chosen; the only one that we built |

Init rewinds the cursor once it passes the middle of the range (later, [of its free pids](../bugs/pids-come-back-soon.md)). It then sleeps for as long as the remaining pids
would last at 250,000 a second: 8 to 16 ms. While pids are being taken it shortens that, down to 0.5 ms. On a node
with no programs it does not wake at all.

## Measured

A 32-core virtual machine with a load average near 39, so the fork rates are low and the wake-ups dear. The range
was 100,000 to 103,999. Each program made 20,000 processes and threads (`subject take-pids`).

| Programs | Pids a second | Highest pid seen |
|---|---|---|
| 1 | 2,200 | 102,027 |
| 4 | 18,000 | 102,077 |
| 16 | 42,000 | 102,098 |

| Node | Init's share of a core |
|---|---|
| no programs | 0 |
| one sleeping program | 0.39% |

We had guessed 0.06% for the second, from 10 µs a wake-up. It was about 60 µs here. A larger `pids_per_node` lowers
it in proportion, up to 25,000 pids.

## What remains

This is a race that init wins by a wide margin, not a proof. A burst from idle faster than 250,000 pids a second,
or, [before Linux 6.14](../bugs/kill-hits-other-node.md), more live threads than the range holds, gives a pid outside it. The agent refuses such a process's calls, with
a message.
