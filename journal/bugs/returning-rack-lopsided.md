# The first machine of a returning rack kept three times its share

**Found by** the model tester `b-cluster`. With two domains it kept 1,582 copies, where its share was 512, so 220 MB fitted of the manual's 317. 0.4.0 was worse.

**Cause.** That machine rightly takes a copy of every shard, and it always got the head. Load is evened out for each position, and a seat could pass only to a node outside the chain's other domains.
So its rack kept all the heads, and its later machines each took one share of them and no more. A node's share also ignored that a domain has at most one seat in a chain.

**Fix.** A chain's members can exchange positions, and shares are worked out by domain. Twelve real agents now end with 511 to 514 copies each, and are even within each rack at every step. 310 MB fitted.

**Tests.** `Placing.ARackThatReturnsAMachineAtATimeIsFilledEvenly` and `Placing.TheLayoutComesToRestWithDomainsOfAnySize`.

**Cost.** An exchange copies the shard once more.

**What failed.** Exchanges alone took up to eleven rounds, and left a half-returned rack uneven.

**The mirror.** Stopping one of two racks a machine at a time gathers a copy of every shard on its last machine, as far as they fit. Anything else would put both copies in one rack while another runs.
