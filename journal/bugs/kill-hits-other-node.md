# A node that ran out of pids killed another node's processes

The model tester clients found it. A process with 4,000 threads forked children, which got pids from the next node's range.
`kill` of such a child was routed by range alone: it killed 4 bystanders and none of 20 children, in silence.

Before a signal leaves the node, the shim now asks the kernel whether a process or group here has that id. If so, and no other node
has it, the signal is sent here. If both have it, nobody can tell which was meant, so `kill` and `sigqueue` give EPERM with a message.
That costs one system call for each signal to another node.

Tests: `TestANodeWithNoPidsLeft` in tests/clients/test_identities.py.

## Forks now fail first

That left a third node's signal, which still went to the range's owner. Only refusing the fork ends it, and from Linux 6.14 the kernel now does. A task takes a pid in every namespace
around its own. So the node's namespace lies in an outer one, whose `pid_max` leaves room for `pids_per_node` less 128 tasks. The next fork or thread gives EAGAIN. The outer namespace needs a pid 1, `task-limit`, which only sleeps.
A signal's relay and the agent's messenger must work on a full node, so there they take one of the outer pids below 300, which the kernel never hands out.

There was a second way out of the range, with only half as many tasks. Init rewound the cursor once it had passed the middle, but if the upper half was taken, the first pid past the middle was already the next node's.
Init now counts the free pids there at each rewind, sleeps only as long as those would last, and rewinds at every look while they are fewer than 128.

Tests: tests/clients/test_full_node.py, and `test_the_reaper_ends_with_the_programs` in tests/cli/test_warden.py.

Cost: one more process for each node, and 128 fewer tasks. A program that had more threads than the range, and used only those inside it for calls, now gets EAGAIN. A rewind takes up to half as many system calls as the range has
pids, and at most 25,000. While a node has an idle program, init looks every 8 ms, not every 8 to 16.

## The others are told

A node that does leave its range now says so. Its reaper wakes the agent when it finds the cursor outside, and the agent then lists the processes with other nodes' pids, once a second for as long as there are any (`host/agent/stray_pids`).
Every node refuses to send a signal to one of those pids, with EPERM and a message, until 5 s after the last such news. No program is ended, and a node that stays in its range pays nothing.

A signal still goes to the wrong process before the news has arrived, which takes up to 16 ms for the first such pid and a second for later ones. So does one from the node that owns the range, whose own process is far likelier to be meant.
To close the first, the owner would have to ask its neighbour before every signal, and wait whenever that one is silent.

The test is `test_it_is_refused_once_the_node_has_noticed_and_until_its_process_ends`.

## What remains

- Before Linux 6.14, `pid_max` is the whole machine's, so it is left alone and the node has no limit.
- The spare pids last half a millisecond at 250,000 a second, and a fork that fails moves the cursor too. So this is still [a race](../decisions/pid-ranges.md), which a full node can lose if several cores retry forks without a pause.
- Root can ask `clone3` for any pid. The expected failure in `TestANodeWithNoPidsLeft` does so, to stand for all three.

Init could kill each task outside the range, which would be loud, but no sooner. We did not build that. A signal's relay bears another node's pid on purpose, and killing one stray thread ends a whole program that may be right. Such a process's first call is already refused, with a message.

These ways to refuse a fork were given up:

| Way | Obstacle |
|---|---|
| the node's own `pid_max` | it wraps to 300 and runs on into the first node's range; before Linux 6.14 it is the whole machine's |
| `pids.max` | programs stay in their jobs' cgroups, so no cgroup holds just one node |
| a BPF tracepoint | it cannot refuse a fork, and the parent has the pid before anybody could kill the child |
| a BPF program on `security_task_alloc` | a function takes at most 38, and a machine may have 150 local nodes |
| the same hook for each cgroup (`BPF_LSM_CGROUP`) | it needs `CONFIG_BPF_LSM` and `lsm=bpf`, which 0.4.0 does not, misses a run's first process, and attaches under the lock that a freeze needs |

These obstacles come from our knowledge of the kernel. We wrote only the last: a program that counts the free pids between the cursor and the range's end, and gives EAGAIN when 32 are left.
The test machine's kernel refused to load it, with EPERM, so it never ran and is not in the tree.

From Linux 6.14, init could instead lower its namespace's `pid_max` while the range is full. But a signal's relay takes its sender's pid, which must be below that limit, so a full node could not be signalled.
