# Listing many objects froze or expelled the node

Found in 0.4.0 by the model tester `guards`. With 448,000 objects, one `keyspan blocked` stalled an agent for 3.7 s and took 570
MB. `top`, `space list`, `space remove` and a crowd of SEM_INFO calls had the same shape.

**Cause.** Every shard sent all its objects, and the agent sorted, copied, filtered and printed them in one turn. Each SEM_INFO
asked all 1,024 shards by itself.

**Fix.** The question now says what it is for, and who asks, and the shard leaves out the rest. A shard with more than 8 entries
answers only that it is crowded, and such shards are then asked four at a time. The command does that itself, so the agent keeps
nothing between parts. A space's removal goes part by part too. `*_INFO` calls that come while a survey is out share the next one,
so none gets an answer older than itself.

**Test.** `Spaces.AListingComesInPartsOfAFewShards` and `Spaces.ACrowdOfInfoCallsSharesItsSurveysAndNoneGetsAnOldOne` in
unit.sysv, and `test_listings_are_whole_though_they_come_in_parts` in tests/cli/test_profile.py.

**Cost.** Above about 8,000 objects a listing takes up to 256 more round trips. An `*_INFO` call can wait for one more survey.

**Set aside.** A cap alone would not do for `top`, which needs every object's count twice to find the busiest.

**What went wrong on the way.** The test's first version forked without end once its set was removed, and used up the machine's
tasks. Agents of another cluster then ended with "Resource temporarily unavailable".
