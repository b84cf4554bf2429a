# A slow `sem_unlink` removed the link of the name's next semaphore

**Found by** a model tester, for 60 names of 60 beside a paused node.

**Cause.** The unlinker removes its machine's link last. [The fix for listings](listing-blocks-semaphore-name.md) put a wait of up to 3 s before that. The link also keeps a program with no shim from making a second semaphore; such a split was not tried.

**Fix.** The unlinker leaves the link if the name exists again. If it has removed the link it looks once more, and puts it back for a maker that came in between. In that narrow race the link is missing for one look.

**Test.** `test_a_slow_unlink_leaves_the_link_of_its_names_next_semaphore` in `clients.named_semaphores`. Without the fix, 10, 18 and 19 names of 20 kept their links.

**Cost.** Two more calls for an unlink on a machine that has the link. If the next semaphore is another node's, the link stays here after that node's unlink, as any that `sem_open` has made does.

**Rejected.** Removing the link first would tell a late opener of the old semaphore that a process outside Keyspan had removed its file.
