# A program that started as its node joined met the old `msgmax`

**Found by** our own reading.

**Cause.** A node let programs in at its admission, and heard the key spaces' limits a round trip later.

**Fix.** `keyspan run` waits until the directory has first answered the node, or has turned out to be lost.

**Test.** `test_a_program_that_starts_as_its_node_joins_has_the_present_limits`.

**Cost.** A new node starts no program while shard 0 is out of reach.

**Wrong guess.** The first test passed without the fix. It ran `cat` and then Perl, whose first `stat` probably waits for the cluster long enough.
