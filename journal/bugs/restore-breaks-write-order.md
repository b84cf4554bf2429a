# A restore kept a later store and undid earlier ones

**Found by** two model testers. A writer filled 16 pages and then stored their number in another, which a second node watched. After a crash and `restore-pages`, the number was ahead of the pages in 3 runs of 3.

**Cause.** The watched page had been recalled, and so saved. The others went back to older copies.

**Fix.** The command [refuses unless the result is exact](../decisions/exact-restores.md). The pages stay lost, so nothing is gained for such a job but a loud failure.

**Tests.** `test_a_restore_is_refused_if_a_later_store_has_survived`, and `core/pages/testing/restore_test.cpp`.
