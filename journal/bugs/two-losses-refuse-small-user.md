# A full cluster refused users who had not filled it

## After two losses
Once, under overload, two of five nodes were suspected beside a hog, and another user's call gave ENOMEM. The test that was written for it, with a second user of 24 MB, never failed.

Arithmetic showed why. With agents of 384 MB, a hog leaves a second user 17 MB on each node, or 43 MB of objects in all. One loss raises both a node's part and its limit by a quarter.
A second raises the part by another third, but not the limit, which stops at 21.5 MB. So only a user with 32 to 43 MB is hit.

| The second user has | Nodes 3 and 4 are | Creations refused, of 20 |
|---|---|---|
| 24 MB | cut off together, or crashed in turn | 0 and 0 |
| 36 MB | the same | 17 and 18 |

Reading the formula showed two more ways to lose that room. The buffers of a repair show in the heap, and were deducted from it. And it was a ninth of the limit *less* the quotas, where a hog leaves a ninth of *what remains after* them, so a quota of a ninth took all of it.
Nobody recorded the sizes in the first sighting, so it may have been the heap.

| Option | Verdict |
|---|---|
| Keep room for two losses. | Not built. It costs a cluster of five a quarter of its memory, and three losses would be as before. |
| Stop repairs earlier. | Not built. A second copy of existing data matters more than new objects. |
| **Work out the others' room from charges alone, and let it grow with the node's share of the shards.** | Chosen. The hard limit still stops everyone, by the heap too. |

Memory can still really end: beyond the losses that were planned for, repairs leave a sixteenth of the hard limit. The manual says so.
The test now has a second user of 32 MB in 2,048 small extents, so that each node's part is exact. Without the fix all ten of its creations fail. Unit tests cover the heap and the quotas.

## A job with a quota could not take a lock
The manual promises that no other space's growth gives such a job ENOMEM. But undo lists were rationed by their opener alone. So if the same user had filled the memory in another space, the job's first `SEM_UNDO` failed.

| Option | Verdict |
|---|---|
| Count the lists against the quota. | Not built. Each first `semop` might borrow, and a job whose segments fill its quota could take no lock. |
| Exempt them, like the space's objects. | Not built. A quota of 1 MB could then take the memory of every other quota. |
| **Judge each such space's lists as one more user.** | Chosen. They always get a 64th of the hard limit, unless that would take what is kept for quotas. |

## `status` said nothing just after a refusal
`test_a_full_cluster_refuses_only_its_hog_and_has_room_to_repair` failed in 2 runs of 6: five hogs had got SIGBUS, and `status` did not say that memory was short. The test was then given extra fills, on a guess.

A trace of five fills confirmed the guess. A node rations at 350.06 MB, and stood at up to 351 MB while the hogs ran. As they ended, it gave back up to 2 MB of write rights that they had taken ahead and not used.
Two or three nodes still rationed after that, by chance. The charges were then within 2.6 MB of the 1,745 MB that had been written, so nothing leaked, and no hog was refused much too early.

So the accounts were right, and the message was at fault: an operator who looked into a SIGBUS learnt nothing from a cluster that was 99% full. `status` now speaks once another sixteenth of a node's room would get someone rationed, and the test has its first form again.
Remembering the last refusal for a while was the other option. It would go on warning after the memory had been freed.
