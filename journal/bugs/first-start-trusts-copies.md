# An agent begun with `--first-start` trusted copied logs

**Found by** us, in the code.

**How it showed.** A founder was cut off, and the other two listed machines were replaced and stopped. They came back from a backup on its side of the cut, and the three served beside the real cluster. `keyspan up` gives every agent that option.

**Cause.** The [rule against copies](old-voters-fork-cluster.md) exempted any agent that may found a council, for its whole life. Only a one-node cluster needs that.

**Fix.** The exemption holds only if the election asks no other address.

**Test.** `test_copies_and_a_member_that_missed_the_retirement_resume_no_second_cluster[founder]` failed without the fix.

**Cost.** Several voters that start from copies need `keyspan recover force-council`, even with `--first-start`.
