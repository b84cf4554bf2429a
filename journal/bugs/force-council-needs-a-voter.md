# `force-council` did nothing once every voter was gone

**Found by** the model tester `ops`, in 0.4.0.

**How it showed.** The three listed machines, the only voters, were lost together. `force-council` on each of four survivors reported success, and the programs stayed frozen.

**Cause.** A node with no log and no listed address never stood for election, forced or not.

**Fix.** It may on an operator's word. It knows no voters, so it asks every member of its map, and needs most of the unlisted ones and no refusal. So a command typed on all machines at once gives one council, a node with a log is preferred,
and a few nodes that are merely cut off cannot split the cluster. The map then comes from the survivors, as after wiped voters.

**Tests.** `Council.MembersThatNeverVotedCanBeForcedToFormOneCouncil`; `Council.AFewMembersThatAreCutOffCannotBeForcedToFormACouncil` guards the limit.

**Cost.** None in normal running.
