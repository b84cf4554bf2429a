# An append after a mapping exceeded a small file's size limit

**Found by** a model tester, in [the fix for mappings of grown files](spread-new-mapping-has-old-size.md). This bug is open.

**Cause.** That fix leaves the kernel's size at 2^62 until a read comes short or `fstat` is called. The kernel checks an append against that size.

**Why the fix stays.** Without it, any mapping of a grown input gives SIGBUS. This needs a mapping, a second `open` and a limit together.

**Test.** `test_an_append_after_a_mapping_stays_within_its_limit` in `spread.differences` is expected to fail.
