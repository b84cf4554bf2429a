# A shard made stores that a protection key forbade

**Found by** a model tester.

**How it showed.** Nearly all of 8,194 forbidden increments at a hot page went through.

**Cause.** The agent looked only at the mapping's mode.

**Fix.** A thread fetches a page whose mapping has a key, and no variable is read from such a mapping.

**Test.** `test_a_protection_key_forbids_a_store` in `memory.visits`. **It has not been seen to fail or pass:** the machine on which the fix was made has no protection keys, so it skips there.

**Cost.** One look at the mapping for each remote execution that only loads.
