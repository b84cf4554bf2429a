# Founding and recovering the council

## The problem
A voter cannot tell that its disk is old, so a voter id lasts one life of an agent. When a majority has restarted,
ordinary Raft can never elect a leader again. The first start has the same shape: no voter exists yet.

## Options
1. **A coordinator** surveys the voters, proves that a majority is dead, fetches the newest log and starts a new
   council. Dropped on paper. It needs its own rule against two coordinators, a log transfer, and a proof of death
   that gets stuck when the voters' logs differ by an uncommitted membership change.
2. **An election with a different electorate** (chosen). A candidate that gets the vote of whoever now runs at
   *every* voter's address leads, and its first entry names those agents as the voters. Each voter compares logs as
   usual, so the newest log wins and never has to move. The new term fences off older leaders, so no proof of death
   is needed. Founding is the same election among blank logs, and a forced recovery is the same election counting
   only those who answer. Recovery needs more than half of the logs to be there; otherwise it asks for an operator.

## What follows from ids that last one life
Raft's safety needs no disk, so terms and votes are not stored and an election waits for no fsync. Entries are still
synced before they are acknowledged, because recovery reads them.

That also settled the full disk. Replacing such a voter fails when all nodes share the disk, as in a local cluster.
Instead the voter deletes its log, goes on from memory and tries again every 5 s. If it restarts meanwhile it counts
as wiped, which is true. Keeping the file would have made it an old disk, which cannot be detected.

## The members' maps are copies of the state
A log entry is a delta of the cluster map, so every member holds nearly all that the council replicates. A recovered
leader waits up to 1 s for survivors, and takes a survivor's map if it is newer than the log. With that, the tests
wipe all three voters, or give all three old disks, and no surviving node is expelled. Versions then jump to the
next multiple of 2^32, so that a late member from a lost history is recognised and turned away.

If no survivor speaks and every node that held a shard has a new agent at its address, it is a reboot. A time-out
in place of that proof would start sooner when a machine stays down after a power cut. It would also discard objects
on machines that are merely cut off, so the cluster waits, names the machines, and takes an operator's word.

## What the random tests found
| Found | Cause | Fix |
|---|---|---|
| A forgotten leader handed over and was elected again, for ever | `forget` was kept in the leader's memory | it is in the map |
| A recovered leader never joined its own cluster | it was not at a configured address, so nothing told its own member half where the leader was | the leader also calls the voters |
| An applicant asked to join for ever | it was forgotten before a reboot and had never had a map | it is told that it is out |
| Status said "electing" when an operator was needed | blank logs were counted against those asked, not against the voters | one count for both |
| Two committed histories, caught by an invariant (1 seed in about 10,000) | a dead or draining voter was removed before its successor was added; with two voters, one old disk hid a change of voters | add first, and never go from three to two |

The last was a wrong guess worth recording. Removing first tolerates as many crashes as adding first, and keeps
addresses unique, so it looked free. But recovery relies on two of the *old* voters having stored each change, and a
step from two voters to three is committed by one of them and the newcomer.

## Limits
- If every configured address is wiped *and* cut off from a council that has moved to substitutes, they found a
  second cluster. Nothing tells that case from a first start.
- A voter is replaced in two steps. Between them there are four voters, one of them dead, so the newcomer's crash in
  those milliseconds stops the council until both addresses have agents again. A one-step swap at the same address
  looked safe, since the old voter is dead, but a vote that it cast before dying may still be in flight.
