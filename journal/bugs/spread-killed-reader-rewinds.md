# A killed reader made others read the same input twice

**Found by** a model tester, in [the fix for bad buffers](spread-faulting-read-skips.md). No release has it.

**Cause.** The seek back over what a large read could not store also ran for a killed reader. Others had read meanwhile.

**Fix.** A killed caller's read stands, as if the signal had come just after it. One that is killed before its turn reads nothing.

**Test.** `test_a_killed_readers_large_read_is_not_taken_back` in `spread.order` saw the offset go back to 0 without the fix.

**Cost.** One look in `/proc` for a read that is cut short.
