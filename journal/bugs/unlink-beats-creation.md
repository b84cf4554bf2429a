# A `sem_unlink` that races a creation can succeed and remove nothing

[The recorded check](../measurements/checking-0.6.0.md) found three names whose calls fit no order. In one, a process unlinked a name and began to create it again. A second `sem_unlink` returned 0,
the creation then returned too, and six seconds later the semaphore still existed. On Linux that unlink either gives ENOENT or removes the new semaphore.

## The cause
`sem_open` [makes a segment, attaches it and fills it in](../decisions/named-semaphores.md), and the semaphore exists only after the last step. `sem_unlink` removes the segment without looking inside.
If it does so before the attach, the creator finds its segment gone and makes another. So the history is that of an unlink that came first, except that it returned 0 and not ENOENT. No value is wrong, and no two processes get different semaphores that would have had one on Linux.

`test_no_more_unlinks_succeed_than_creations` failed 20 runs of 20 on three nodes, and none of 20 on the bare kernel.

## The fix
The home has the first value, so the semaphore can be said to exist from the moment that its segment does, and that unlink was right. It is the creator that must not create again.
A process that opens the semaphore before its maker has filled it in first leaves a memo. A maker that finds its segment gone reads that:

| The memo says | The maker |
|---|---|
| nothing | gets a nameless semaphore with its first value, as on Linux |
| an opener with `O_CREAT` | tries again, since that opener can have been the creator |
| an opener without | fails with EIO and a message: another process has opened, unlinked and closed the semaphore within one round trip, and its value is gone |

An exclusive rival fills in nothing, and gets EEXIST. `test_a_slow_creator_whose_semaphore_was_spent_does_not_create_it_again` meets the refusal in about half its runs. Only a call that meets such a race pays anything.

## Fixes that we did not build
| Fix | Why not |
|---|---|
| The creator takes a vanished segment for a semaphore that was made and unlinked, and always returns a private one. | Another process may have posted to it before the unlink. |
| `sem_unlink` attaches the segment, and gives ENOENT if it is empty. | The owner may unlink a semaphore that it may not read, or whose page is lost. The segment of a killed creator would also stay. |
| The home makes and attaches the segment in one step. | This would also end the refusal, but it is a new call of the protocol. |
