# A `sem_unlink` that races a creation can succeed and remove nothing

**Open.** The code has not changed in this respect since 0.5.0.

[The recorded check](../measurements/checking-0.6.0.md) found three names whose calls fit no order. In one, a process unlinked a name and began to create it again. A second `sem_unlink` returned 0,
the creation then returned too, and six seconds later the semaphore still existed. On Linux that unlink either gives ENOENT or removes the new semaphore.

## The cause
`sem_open` [makes a segment, attaches it and fills it in](../decisions/named-semaphores.md), and the semaphore exists only after the last step. `sem_unlink` removes the segment without looking inside.
If it does so before the attach, the creator finds its segment gone and makes another. So the history is that of an unlink that came first, except that it returned 0 and not ENOENT. No value is wrong, and no two processes get different semaphores that would have had one on Linux.

`test_no_more_unlinks_succeed_than_creations` failed 20 runs of 20 on three nodes, and none of 20 on the bare kernel. It is a race, so its xfail is not strict.

## Fixes that we considered, and did not build
| Fix | Why not |
|---|---|
| The creator takes a vanished segment for a semaphore that was made and unlinked, and returns a private one. | Another creator may have filled that segment in before the unlink. Two exclusive creations would then succeed, with one unlink and no semaphore left. |
| `sem_unlink` attaches the segment, and gives ENOENT if it is empty. | The owner may unlink a semaphore that it may not read, or whose page is lost. The segment of a killed creator would also stay. |
| The home makes and attaches the segment in one step. | This looks exact, but it is a new call, and the bug was found too late for that. |
