# A listing's link outlived its semaphore

A model tester found it in [the fix for clean-ups](cleanup-misses-named-lock.md).

**How it showed.** Root listed `/dev/shm` on node 1 while a job on node 0 had a named semaphore, which it then unlinked. Another user's static program on node 1 got ELOOP for that name from then on.

**Cause.** A listing makes a link for each name, and nothing removed it when another node unlinked the name. The same link made `sem_open` skip its warning of an abandoned lock, which the tester showed as `listing-hides-abandoned-lock`.

**Fix.** A listing's link now names its segment's id, and the home remembers that the name was listed. It tells the unlinker, whose agent has every node remove exactly that link before the call returns.
A lister asks for the name again after it makes a link, and removes the link if the name has gone. `sem_open` gives its warning beside such a link too.

**Tests.** `test_a_listing_does_not_hide_that_message` in `clients.named_semaphores`, and three from `test_a_listing_leaves_no_link_behind_once_the_name_is_unlinked` on. Each failed without the fix.

**Cost.** One more call for each link that a listing makes. The unlink of a listed name asks every node, and waits up to 3 s for one that has just fallen silent. Each `sem_open` beside a listing's link takes one more call, or more at the value 0. Names that nobody lists cost nothing.

**Rejected.** Showing the names without files would need `readdir`, `lstat`, `readlink` and the calls for attributes to agree on files that do not exist. Undoing the listing would bring back a clean-up that silently misses semaphores.

## What is left

This is still `listing-blocks-semaphore-name`, with an expected failure for the second case.

- While the semaphore exists, its link keeps a static program on the lister's machine from making a second one, even in another key space.
- The link stays if the semaphore ends with its key space, its shard or its cluster, or if its unlinker is killed between the two steps.
- It also stays on a node that was silent, and in a container's own `/dev/shm`.

A link that `sem_open` has made stays after any other node's unlink, as in 0.6.0.
