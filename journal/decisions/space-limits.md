# Limits and memory for each key space

## The problem
A model that tried 0.5.0 as a new site would found two things. Raising `msgmnb` meant stopping every machine, because the limits were in the settings that the council compares at admission.
And with one team holding 1,500 MB, another's `shmget` of 1,400 MB succeeded, and its program died of SIGBUS at 849 MB.

## Where settings live
Only the last option was built.

| Option | Verdict |
|---|---|
| in the council's map | It would survive a restart. But it changes the log's format, puts each Slurm job into Raft, and the copies of a shard do not see a map at the same step. |
| carried by each call | 40 bytes on every `semop`, and a stale node would enforce stale limits. |
| **in the directory of spaces, and sent to every object shard by a keeper** | It is the way that removals already go, so it finishes if the asker or the keeper dies. The council's log is unchanged. |

A change has three stages, and one runs at a time. Every node says how large a quota it could hold. Every shard takes the settings, and says what the space uses. Then every node takes them. A space with no settings skips all this, so it costs what it did.
Nodes follow the directory by keeping one call open there, and the next such call confirms the last answer.

The first sketch had nodes set the room aside at once and report a shortfall. Then anyone's request for 1,000 TB would have given other jobs SIGBUS for a moment. So they only report in the first stage.

A thread's slot is sized by `msgmax`, and the shim checks `msgmax` and `semopm` before it reads the program's memory. Slots of the largest size with all checks at the home would give EFAULT where Linux gives EINVAL.
Closing slots on a change could withdraw a parked call. So the agent only marks a slot outdated, and the shim takes a new one when a marked slot refuses a call. That costs a successful call nothing.

## One quota over 1,024 shards
The [quota server](creation-allowances.md) counts one kind of object, and only at creation. A quota must cover all kinds, and messages.

| Option | Verdict |
|---|---|
| turn it into `shmall` | It leaves out sets and messages. |
| charge a queue for its capacity | Empty messages make that 161 times `msgmnb`. |
| feedback from the nodes, as for rationing | It is inexact, and a test could not say which call must fail. |
| **a ledger lends bytes to homes** | Chosen. A send within its home's loan takes no extra hop. |

A home that is short sends the call back, its node borrows, and the call comes again. Nobody reports what is freed. When the ledger's bound is at the quota, it publishes the settings again, which takes back all unused loans and counts.
A count waits for the loans that are on their way. Otherwise two borrowers could void each other's for ever. Only the home gives ENOMEM for a creation, because 150 nodes may be racing for one key whose segment fills the quota.

## Keeping the room
Memory was charged to users, and is now charged to a user in a space. Each node counts its unspent share of every quota as taken, and spaces with a quota are exempt from rationing.
A flag on each segment would have been simpler, but a quota would then not protect segments that exist, and lowering it would leave them exempt.

## What is left
- A sleeping sender is checked when it calls and charged when it wakes, so each can pass the quota by one message. Undo lists are outside it, and are [rationed apart](../bugs/two-losses-refuse-small-user.md#a-job-with-a-quota-could-not-take-a-lock).
- A page shard keeps replaced pages until they equal the live ones, unless memory is short. A job that fills nearly the whole cluster can be stopped by that garbage of its own.
- The room assumes that extents spread evenly.
- Every node hears of every space that has settings, at each change. That suits hundreds of such spaces, not the 16,384 that are allowed.
- A node learns the settings a round trip after its admission. A program of `default` that started within it would meet the old `msgmax`.
- Each call that is refused at the quota counts all shards, as at the other limits.
