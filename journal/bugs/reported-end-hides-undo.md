# A node that reported its programs gone was expelled before others knew to wait

**Found by** a model that read `Membership::grounds`. It was never seen in a run.

**Cause.** An expulsion shows a node's processes dead, and a pipe can take that news anywhere. So it waits until every node that runs programs knows of the suspicion, and calls then wait for the undo.
A node whose warden was killed reports its own end, and was expelled at once, with no suspicion. A caller and a home that both lacked the new map could answer without its undo.

**Fix.** The council first marks the member, and its standing is then that of a suspect. It is expelled once all who run programs have that map. They say so at once, so the test that a new incarnation comes within 400 ms still passes.
The mark is the member's `expulsion`, set one map early, so the council's log keeps its format.

**What failed.** The first version waited for ordinary renewals, which took up to half a second. A plain suspicion was not tried, since it would move the shards of a healthy agent, and of each node that stops.

**Test.** `NoNodeRunsProgramsUnawareOfAnEndThatWasReported`. It checks the council's rule. No test stages the missed undo itself.
