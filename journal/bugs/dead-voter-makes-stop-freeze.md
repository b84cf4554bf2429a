# With five voters, an old crash made a clean stop freeze the cluster

A model tester found this in 5ed0c3dd.

**How it showed.** Of five listed machines, one crashed, and its shards were repaired. Two more were stopped, each with status 0. The last two had every shard, and served nothing.

**Cause.** With no candidate for a seat, `Seating::review` looked only at the worst voter. That was the dead one, which keeps its seat, so the leaving ones kept theirs too. Their agents gave up after 30 s.

**Fix.** Beside a dead voter, a leaving one loses its seat if those that stay are a quorum of the rest. If they are not, the dead one goes first. Each step removes one voter, and three still never become two. [Now the dead one always goes first](drain-gives-up-needed-vote.md).

**Test.** `StopsLeaveTwoNodesServingThoughVotersHaveCrashed` has six orders of crashes and stops. The first four were run without the fix, and failed on all ten seeds. Its first draft also crashed the last listed machine, which the manual says needs a recovery, so that order was replaced.

**Cost, and what is left.** A dead voter that lost its seat must be given one again before it counts. `Agent::left_behind` still counts no vote, so a stop whose vote three voters cannot spare reports no failure. We could bring that about only by leaving one node, which the manual says waits: with three nodes and one dead, `keyspan drain` refused, and SIGTERM ended the agent at once. With four nodes and one dead voter, or five and two, the last two served.
