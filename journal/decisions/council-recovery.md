# Founding and recovering the council

Founding now takes a command, and the listed machines can retire: see [founding-and-retiring.md](founding-and-retiring.md).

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

## One list of addresses, one council
Other nodes take the seats of configured machines that are down. So the voters could stop meeting the configured list,
and three reinstalled machines behind a cut founded a second cluster. Three simulator scenarios show it
(`wiped-council-stops-the-old-cluster` and two named `restored-council-…`); all failed before the change.

| Option | Empty folders | Old folders | Users lose |
|---|---|---|---|
| founding by a one-time command | closed | open: an old log needs no founding | the released install steps |
| no substitutes | closed | closed | the cluster stops at the second listed machine of three |
| any listed machine may vouch for the running council | open | open | |
| **every quorum holds a listed machine, and a recovery needs all of them** | closed | closed | see below |

None but the last was built. The third was my first idea. It fails because a frozen old council and a new one can each
win a different listed machine. So the right to vouch must be handed on without a gap: a listed machine is seated only
after a round that an earlier one confirmed once the newcomer had taken up the log. When the last of them dies, only a
recovery can go on, and a machine that serves another council refuses that. Some loss is forced: if three empty
folders may found a cluster, the old one cannot be allowed to run without all three.

Two smaller holes were left, and each has its rule.
- The old cluster's leases outlive its council. A cluster that starts empty now waits one lease. `keyspan up` has a new
  key and its own network, so it passes `--first-start`.
- Old logs and one node that was cut off long ago agreed with each other, and thawed that node after its expulsion.
  A recovered council now resumes only when at least half of the leased members are accounted for.

The price: programs freeze when the last listed machine goes down, and a recovery waits for a listed machine that is
down. `force-council` ends both waits. The log's format did not change.

## Limits
- Most voters with old folders, most of an old map's members behind one cut, and a cluster that has since grown elsewhere:
  the council then resumes from that old map.
- A voter was at first replaced in two steps, and the newcomer's crash between them stopped the council. See
  [swapping-voters.md](swapping-voters.md).
