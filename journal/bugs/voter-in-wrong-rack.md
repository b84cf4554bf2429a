# A drained voter's seat went to a rack that already had one

**Found by** the model tester `cluster`, in 0.4.0.

**How it showed.** After a drain of a council machine, two of three voters shared a rack, whose failure then froze the cluster.

**Cause.** The choice of a successor avoids the voters' domains, and counted the leaving voter's too. Every rack looked taken, so the lowest id won.

**Fix.** Only voters that stay count.

**Test.** `Council.ADrainedVotersSeatStaysInItsDomain`.

**Cost.** None. A seat that had to go to a taken domain, because its own had no free node, still moves back only to a listed machine.
