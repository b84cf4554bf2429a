# A direct write that met a lost page held up a node's releases

**Found by** a model tester of [the fix that makes releases wait for writes](release-beside-pipe.md). Its script was lost, so this is what its name led to.

**How it showed.** A direct write spanned a written page and a lost one. Every release on that node waited for as long as the write did, which is `pages.lost_wait_ms`.

**Cause.** The kernel pins the first page and then faults on the second.

**Fix.** The shim faults the buffer in before [a direct write](direct-writes-stop-releases.md), with nothing pinned. If a page is lost after that, the earlier ones are saved already.

**Test.** `test_an_access_that_waits_for_a_lost_page_holds_up_no_release` in `tests/memory/test_releases.py`. Its plain store and plain `write` passed before too.

**Cost.** One `madvise` for each buffer. Writes that the shim does not see still wait.
