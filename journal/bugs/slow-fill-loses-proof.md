# A slow fill waited for every page

**Found by** `proofs.misses` on loaded cores, where `openmp.c` had 1,250 misses against a bound of 385.

**Cause.** The misses were in the driver's first fill. Its proven rights went back unused after 200 ms. A fault in a fill asks for no proof, since a scan is cheaper, but no scan follows pages that are in a proof. So each page was fetched alone.

**Fix.** Such a fault gets a new proof.

**Test.** `test_a_slow_fill_is_proven_again_when_its_unused_rights_have_gone_back` in `proofs.misses`.

**Wrong guess.** The prover's 250 ms of patience was suspected. A log showed that no proof had been late.
