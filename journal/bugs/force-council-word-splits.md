# `force-council` beside a cut-off former voter split the cluster

**Found by** the model tester `b-cluster`, before any release, in the fix of [force-council-former-voter](force-council-former-voter.md). Two of eight nodes were cut off, and
the command was typed by mistake on the one that had never voted. The other led a second council, which won at the heal. Half of the shards were lost.

**Cause.** The word now passed to a node with a log, and only nodes without one needed most of the members. In 0.4.0 the same happened if the command was typed on the former voter itself.

**Fix.** An unlisted node also needs most of the members if its last leader did not name it as a voter.

**Test.** `Council.NorCanTheyIfOneOfThemWasOnceAVoter`, with the word given to either node.

**Cost.** If every voter and half of the other nodes are gone, a former voter can no longer be forced to lead, and the cluster must be restarted.
