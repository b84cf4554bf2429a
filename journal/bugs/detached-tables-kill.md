# Programs were killed for page tables that they no longer had

A model tester found this in 4008f3ef, with a mocked cgroup limit. No release had it.

**Cause.** An unmapping forgot only the tables that lay wholly inside it, so never those of an attachment under 2 MB.

**Fix.** It forgets every table that it touches.

**Test.** `PageTables.NoneIsLeftOfAMappingOfAnySize`. The tester's script failed before the fix, but this test was not run then.

**Cost.** The count can be two tables too low for each unmapping, until a neighbour's page is mapped again.
