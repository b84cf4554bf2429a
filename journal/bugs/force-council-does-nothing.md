# `force-council` silently failed if half of the other nodes had died with the voters

**Found by** a model tester, in the fix of [force-council-needs-a-voter](force-council-needs-a-voter.md). The command reported success, and the programs stayed frozen with no way on but a restart of everything.

**Cause.** A node that is no voter needs most of the unlisted members, since it may be the one that is cut off. It cannot tell the two cases apart, and the command did not wait for the outcome.

**Fix.** The command waits for a leader, and otherwise fails with the addresses that are silent. `--minority` is the operator's word that those are off too.

The node on which the command is typed now decides whether most members are needed, and the word carries that as it passes on. Before, each candidate decided for itself. So a
word typed on an ordinary node made a stand-in voter lead, if the two were cut off together. Typed on a voter, it needs no majority, as in 0.4.0.

**Tests.** `test_force_council_says_why_it_fails_and_then_works_though_half_of_the_other_nodes_died_with_the_voters` in tests/cli/test_recovery.py, and `Council.NorIfOneOfThemStandsInAsAVoter`.

**Cost.** The command takes about a second, or 8 s when it fails.

**Set aside.** Letting exactly half go on would let one mistaken command split a cluster of five.
