# Key spaces

## The problem

Legacy suites have fixed keys. Two runs on different nodes opened each other's objects and both gave wrong images, and an
`ipcs | ipcrm` epilog on an idle node removed a running job's semaphores. One machine has IPC namespaces for this.

## One table, with a space on each object

| Option | Verdict |
|---|---|
| Mix the space's name into the key, in the shim | 32 bits collide, `ipcs` and limits stay shared, and a program could forge it |
| A whole set of tables for each space | Ids would repeat, so every claim, undo, question and mapping count would need the space too, and so would anything that a node remembers by id. `top` and `dump` would be ambiguous |
| **Keys, allowances and the census by space; ids from one pool** | Chosen |

The space is part of the caller's credentials, so whatever compares those, such as the coalescing of gets, keeps spaces apart
without knowing of them. That cost a call one byte, and one comparison at the home. Packing the credentials' five flags into one
byte paid for nearly all of it:

| A three-semaphore `semop`, through `Caller` and one table, under callgrind | Instructions |
|---|---|
| before spaces | 13,992 |
| with the space | 14,105 |
| and packed flags, 3 bytes shorter than before | 14,006 |

Timings on a busy machine said nothing: medians of 81 to 203 µs before, and 105 to 216 µs with the space.

The price is the pool: 256 slots a shard for each kind. Named spaces may take 192, so the default space always has twice
Linux's limits. And `ipcs` walks up to its space's highest slot, which other spaces' objects push up.

## Removal

The directory of names is in shard 0, and only `keyspan run --space` and `keyspan space` ask it. Ids are never reused, so a
straggler of a removed job cannot reach a new space of that name.

A removal frees the name in one step and hands a *sweep* to the shard's keeper, by the mechanism that frees a segment's pages.
So it ends even if the asker dies, or the keeper. The sweep closes the space at every shard, then sends an ordinary `IPC_RMID` for
each object. Dropping objects inside the shard was rejected: `IPC_RMID` must wait behind open offers, or a claimed message is lost.

A closed space must stay closed, or a creation that was under way would leak. A list of the dead would grow with every
job. Instead a sweep closes the whole range between the living neighbours, so a shard keeps about one range for each living space.
The same range removes the spaces of a lost directory. Leaving those running would split a job in silence: its next task would
make a new, empty space of the same name.

Names were not spread over the shards, because each shard's ids would then need ranges of their own at every shard.

## How the agent knows a process's space

It must be inherited through `fork`, `exec`, `env -i` and daemonising, with no help from the program.

| Carrier | Trouble |
|---|---|
| the environment, or the slot | the program's word |
| the parent's space | an orphan has lost its parent before its first call |
| the cgroup | `systemd-run --user` and `pam_systemd` move processes, which would fall into the default space in silence |
| an IPC namespace | the exit bell is one semaphore set in the node's. With one for each space, every call would check several |
| a mount, UTS or cgroup namespace | containers and sandboxes make their own |
| **a time namespace, with no offset** | Chosen: hardly anything makes one, and only root can join one |

A program is born in it, since the agent may look at any moment. The agent reads it once for each process, and not at all until a named space has been entered on the node. From then on a process
in an unknown time namespace is refused, since it may have come from any space. The namespace is held for as long as that space's
cgroups have processes, so its inode number cannot come to mean another.

A new login is a new entry, checked like any other. So ssh only needs `SendEnv` and `AcceptEnv`. The latter is not in
`sshd.conf`'s `Match` block, where it would replace the site's list.

## Slurm

- Anyone could make `slurm-124` before job 124 starts, and a late task could bring a removed space back. Hence names with a
  colon, which only root makes, and never by entering.
- An epilog also runs on a node that a job gives back. It first asked `squeue` about that, and now [only ends its own node's hold](../bugs/slurm-scripts-misname-runs.md).
- A failed prolog drains its node. These succeed regardless, and the job's own `keyspan run` reports a missing space.

## Checks

The unit tests race creations with a removal, and kill its asker and its keeper. The simulator's key workload does the same under faults. It caught each of three planted
bugs: ids that cross spaces and a removed space that stays open at seed 6, and a sweep that dies with its keeper at seed 274.

The Slurm scripts ran under Slurm 22.05 with one compute node. The epilog's case of a node that is given back was played by running it by hand
during a job.
