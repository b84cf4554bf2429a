# Known limits under faults

[The guarantees](../../docs/guarantees.md#what-waits-longer) give these in a line each. Here are their exact conditions, as they stood for 0.4.0.

- **The council's machines reinstalled behind a cut.** If all the machines that `council` lists return with empty
  folders and hear from no other node, they start a new, empty cluster. The old one has frozen by then. When the cut
  heals its programs are killed and its nodes join the new one, as after a reboot.
- **`keyspan status` waits 5 s for a page shard,** or 300 ms if it already knows of a shard that waits for a node, or hears
  no leader. It leaves out the lost pages of shards that take longer, and says how many did.
- **A lock handed to a machine that has just died.** For [two turns or about 50 ms](dead-sleepers.md) after a crash, a SEM_UNDO lock can still go to a
  sleeper there, and comes back after the lease. Meanwhile calls on that semaphore wait, and so do calls on those that
  sleepers name together with it. The set's other locks pass on as usual, until a
  waiting call needs more than one semaphore, as `GETALL` does: behind it, a `semop` that cannot succeed at once waits too.
- **A firewall that blocks all of a machine's TCP but passes UDP.** Small calls pass. Once a page or a large message needs a
  connection, calls behind it wait for about 15 s, until that machine is expelled. If the firewall opens before that,
  they may still wait up to 10 s for the next attempt. The machine rejoins 10 s after its expulsion, so this repeats until
  the firewall opens or its agent is stopped.
- **Calls that ask a crashed node wait for its lease.** That is about 3 s for `GETVAL` and the like, a try-lock, a time-out or
  a post that its undo could change, `IPC_STAT` of a segment that it had attached or of a set on which it had used SEM_UNDO, and `ipcs`.
  So do `IPC_SET`, `IPC_RMID` and any call on a lock that it held under a permit, and `GETPID` of a semaphore whose zero was offered to it.
  `shmat`, and a `semop` on a counter that it shared, wait about 0.2 s. A lock that it had released is not
  affected, unless the release had yet to leave it. Nor are the set's other semaphores, unless a sleeper names both.
- **A release waits for its process's pages.** A `msgsnd`, or a `semop` that changes a value, first saves them. If the shard
  of one has just lost a machine, the call waits for that failover, wherever its own object lives.
- **A large cluster under strain fails over later.** Above 64 nodes, the leader waits longer before it suspects a node if
  others are late too, or were in the last 5 s: up to two leases. While it is behind with its own messages it suspects nobody.
- **Above 200 nodes, faults between two nodes are noticed later,** in proportion to the cluster. At 1,000 nodes a lost datagram can
  delay a call by 0.9 s, and the times given here for firewalls and unreachable nodes are five times as long. Those for a crash
  are not, and a path that never worked is bridged within a second.

- **No third node reaches two that cannot talk.** The one that connects to fewer members is expelled. If most nodes reach each other, it is not one
  of those. Above 32 nodes, both try the same 32 relays. The council's leader hands over if it would be the one expelled, or if it reaches few
  members and another voter reaches most.
- **Voters that return together with old folders,** cut off from all that know better, resume from the old map if half of its members are with them.

## Without strict saves

A crash can lose any page of a lazy segment that the dead node had written to: see [one rule for lazy segments](one-lazy-rule.md). Up to 0.7.0 it lost only private runs and a few kinds of guess.
