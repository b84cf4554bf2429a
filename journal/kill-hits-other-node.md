# A node that ran out of pids killed another node's processes

The model tester clients found it. A process with 4,000 threads forked children, which got pids from the next node's range.
`kill` of such a child was routed by range alone: it killed 4 bystanders and none of 20 children, in silence.

Before a signal leaves the node, the shim now asks the kernel whether a process or group here has that id. If so, and no other node
has it, the signal is sent here. If both have it, nobody can tell which was meant, so `kill` and `sigqueue` give EPERM with a message.
That costs one system call for each signal to another node.

Tests: `TestANodeWithNoPidsLeft` in tests/clients/test_identities.py.

## What remains

The pids still leave the range. If such a pid reaches a third node, or is used after its process was reaped, the signal goes to the
range's owner. An expected failure in that class shows the first. Only refusing the fork would end it:

| Way | Obstacle |
|---|---|
| the namespace's `pid_max` | it wraps to 300 and runs on into the first node's range; before Linux 6.14 it is the whole machine's |
| `pids.max` | programs stay in their jobs' cgroups, so no cgroup holds just one node |
| a BPF tracepoint | it cannot refuse a fork, and the parent has the pid before anybody could kill the child |
| a BPF program on `security_task_alloc` | a function takes at most 38, and a machine may have 150 local nodes |
| the same hook for each cgroup (`BPF_LSM_CGROUP`) | the likeliest. It needs `CONFIG_BPF_LSM` and `lsm=bpf`, which 0.4.0 does not, misses a run's first process, and attaches under the lock that a freeze needs |

These obstacles come from our knowledge of the kernel. We wrote only the last: a program that counts the free pids between the cursor and the range's end, and gives EAGAIN when 32 are left.
The test machine's kernel refused to load it, with EPERM, so it never ran and is not in the tree.

From Linux 6.14, init could instead lower its namespace's `pid_max` while the range is full. But a signal's relay takes its sender's pid, which must be below that limit, so a full node could not be signalled.
