# A thread answers its own gets

## The problem
[A loan](lending-keys.md) spares a get the network, but it was still a call of about 13 µs on the agent's one loop. On four nodes, 4,000 processes needed 59 s to open 2,300 keys each, and the kernel 5 s.

## The decision
Once loans have answered about 16 of a thread's gets, the agent copies its key space's lent keys to the end of that thread's slot. The shim looks there first. It answers only a get that certainly succeeds, and passes on any other.

| What could make the answer wrong | What prevents it |
|---|---|
| A removal, an `IPC_SET`, a lost shard, or news of an expulsion | The agent hides every copy before it returns a loan, or lets any program hear that news. The shim checks last that its copy is still shown. |
| The agent stalls, or the node is cut off. | A copy ends with the loan, and at most 225 ms after the council's last word. The shim reads the clock in each get. |
| The thread changes its credentials. | A copy is for one effective user, which the shim checks. It has only the rights that this user has with any groups and no capability. |
| The thread reads its user or the time differently. | One in its own user or time namespace gets no copy. |
| A handler makes gets, or forks, in the middle of one. | Each copy has a new number, and a child's slot has none. |
| The program writes its copy. | It misleads only itself. The agent reads nothing there. |

A copy holds up to 3,072 keys in 64 KB. Each slot has that much more address space, and the memory is freed within 100 ms of the copy's end.
A program that may have a seccomp filter of its own asks the agent as before, since the check makes two system calls.

| Option | Verdict |
|---|---|
| One table for each key space, mapped read-only | It saves the copies. But every process would need another descriptor and mapping, and most never open 16 keys. |
| The thread keeps its earlier answers. | A worker opens each key once. |
| **A copy in the slot** | It needs nothing new from a process until it is used. |

## What it gains
`bench/run open-existing --nodes 4`, on eight cores of a busy machine. Each figure is one run.

| Processes | Before | Now | The kernel |
|---|---|---|---|
| 400, in s | 7.7 | 1.05 | 1.4 |
| a get's p50, in µs | 1,606 | 4.0 | 2.3 |
| 4,000, in s | not run again | 11.6 | 10.0 |

## What is left
- Such gets are in `gets_from_loans_total`, but not in a node's counts and times of calls, or in a profile.
- A get that needs its group's rights, or root's, goes to the agent. So does every key beyond the first 3,072.
- The simulator has no shim. Two tests in `clients.lent_keys` cover a removal, a change of user and a stopped agent. None covers the news of an expulsion.
