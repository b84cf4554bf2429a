# Snapshots failed in ordinary use at a busy site

A model tester found these by following the manual, before snapshots were released. The tests are in `tests/clients/test_snapshots.py` and `test_space_limits.py`.

## Fixed
- **`shutdown --save` failed if any job ended meanwhile.** It listed the spaces and then saved each, so one that was gone gave "there is no space". A hold on each space would need undoing after a killed command.
  So after a refusal the command lists the spaces again. If that one is gone, it cuts the space's records off the main file and goes on.
- **A snapshot with 10 MB of pages could not be restored on a smaller cluster**, because its quota of 330 MB did not fit in 204 MB. Nor could a user restore a queue that was older than a lower `msgmnb`.
  Dropping a quota unasked would end its promise, so `restore` takes `--memory` and `--limit`. Caps bind them.
- **After Ctrl-C, the next snapshot needed room for three.** The killed command's parts went only at the next commit, which they could prevent for ever. They now go first, unless the main file cannot be read to tell them apart.

## A snapshot took its job's memory
A job of 300 MB, where 458 MB fit, rewrote its segment and then got ENOMEM for 5 MB more. One that removed a segment of 120 MB and made it again, where 140 MB fit, got SIGBUS at 32 MB.
Copies were rationed as one more user, so they were dropped only when they grew, and never when the job did.

| Option | Verdict |
|---|---|
| A shard that would refuse a request drops its own copy first. | Not built. The memory is in other shards, and shards cannot talk to each other. |
| It holds the request until all copies have gone. | Not built. Each of the places that refuse would need a queue. |
| Reserve room for a whole copy at the start. | Not built. A space that fills over half of the memory could never be saved. |
| **Leave copies out of every admission, and evict them.** | Chosen. A job is refused exactly when it would be with no snapshot. |

Copies may use all that a repair may, which is 15/16 of the hard limit. A node that passes that tells each of its shards to drop them, and the last sixteenth and the buffers cover that round trip.
The budget also reads the heap, so it deducts the copies from that, until the heap has shrunk. Messages that a queue sets aside, and the copied sets, were charged to nobody and so counted against jobs through the heap. They are now charged as copies.

## A failed restore removed an empty space
A restored space needs an id with the saved salt, so the directory removed an empty space of the same name first. It now keeps that one without a name until the commit.
Keeping both quotas would refuse a restore over a space that has more than half of the memory. So the nodes reserve the larger of the two, under the new id.

## A drain overlooked quotas
It checked only the bytes in use. It now also shares the leaver's part of the unspent quotas among the nodes that stay. As for data, it asks that they fit, and not that they would survive one more failure.
The stricter rule would forbid any maintenance on a fully booked cluster.

## Many spaces took long to save
The case has 153 spaces, nearly all empty, and 1,500 `ftok` keys. Four nodes shared three cores of a machine at a load of 90 or more, so these single runs are rough.

| Version | `shutdown --save` | Restore |
|---|---|---|
| before | 47 s | 18 s |
| the records of files are saved once, after the last space | 39 s | 3.9 s |
| and only the page shards that the space's segments reach take part | 30, 33 s | 7.6, 5.6 s |
| and a step no longer walks all kept copies (at a load of over 500) | 13 s | 12 s |

The guess was that the repeated records cost the time. They did so only in the restore. In the third version over 40% of an agent's time went into walking the copies, much of it for the new charges.
Each space still costs three rounds to 1,024 shards, one space after another. One round for all spaces is the next step.
A survey before the pause finds the page shards. If the job makes a segment elsewhere meanwhile, the attempt is repeated at once with all of them.

## A smaller cluster waited for its missing machine
The test from the installed package found this; earlier tests had restored into a new cluster. The council cannot know that the missing node obeyed the shutdown, so root must run `recover force-council`. The manual now says so.

## What is left
The first two are limits that [the manual](../../docs/snapshots.md) states.

- An owner can save a space in which a guest made an object, but only root can restore it, with `--trust`. The snapshot command does not say so.
- On a node that is cut off, a snapshot or a restore waits for the cut to heal, and only then fails.
- With no quota and `memory_mb = 300` on four nodes, a job that replaced a segment of 195 MB beside a stopped snapshot command got SIGBUS at 105 MB. The same job with no snapshot got it at the same size, so the snapshot is not the cause. It is [`skipped-pages-are-charged`](skipped-pages-are-charged.md).
