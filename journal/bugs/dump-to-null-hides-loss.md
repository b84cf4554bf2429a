# A dump to /dev/null reported no lost pages

A model tester found this in 0.6.0.

**How it showed.** `keyspan dump SHMID - >/dev/null` exited with 0, with 512 pages lost.

**Cause.** Only a write's EFAULT showed a lost page, and /dev/null reads nothing.

**Fix.** The pages go through the command's own pipe first. So a stalled file server is never handed a segment's page either, which was not tested.

**Test.** `test_a_dump_has_every_page_that_is_not_lost_and_replaces_no_file` in tests/memory/test_lost_pages.py.

**Cost, and what is left.** Two more copies of each page.
