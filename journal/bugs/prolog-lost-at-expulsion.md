# A prolog that began early in a cut left its job with no space

**Found by** the model tester `b5-core`, with a stand-in for Slurm.

**Cause.** The node still served and took the request, which then ended with the incarnation, unanswered. [The prolog](prolog-misses-joining-node.md) tried again only after a refusal.

**Fix.** It also tries again after silence, within the same five minutes. Making a space twice is harmless.

**Test.** A third case of `test_the_prolog_waits_for_a_node_that_is_joining_but_not_for_one_with_no_agent`.

**Cost.** Such a job starts after the command's 30 s of patience. Beside an agent that hangs, the prolog waits five minutes, where it waited 30 s.
