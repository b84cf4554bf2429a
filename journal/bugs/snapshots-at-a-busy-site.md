# Snapshots failed in ordinary use at a busy site

A model tester found these by following the manual, before snapshots were released. The tests are in `tests/clients/test_snapshots.py` and `test_space_limits.py`.

## Fixed
- **`shutdown --save` failed if any job ended meanwhile.** It listed the spaces and then saved each, so one that was gone gave "there is no space". A hold on each space would need undoing after a killed command.
  So after a refusal the command lists the spaces again. If that one is gone, it cuts the space's records off the main file and goes on.
- **A snapshot with 10 MB of pages could not be restored on a smaller cluster**, because its quota of 330 MB did not fit in 204 MB. Nor could a user restore a queue that was older than a lower `msgmnb`.
  Dropping a quota unasked would end its promise, so `restore` takes `--memory` and `--limit`. Caps bind them.
- **After Ctrl-C, the next snapshot needed room for three.** The killed command's parts went only at the next commit, which they could prevent for ever. They now go first, unless the main file cannot be read to tell them apart.

## Open
- `snapshot-takes-jobs-memory`. A shard drops its copy only if the copy must grow while memory is short. It keeps it when the job is the one that grows, and other shards keep theirs until the command ends.
  A job of 300 MB, where 458 MB fit, rewrote its segment and then got ENOMEM for 5 MB more. One that removed a segment of 120 MB and made it again, where 140 MB fit, got SIGBUS at 32 MB. A fix must drop the copies everywhere before it refuses any call or page.
- `failed-restore-removes-empty-space`. A restored space needs an id with the saved salt, so the directory removes the empty one first. It would have to keep that one aside until the commit.
- `shutdown --save` takes the spaces one at a time, and repeats the cluster's records of files for each. With 1,500 `ftok` keys, 155 spaces, nearly all empty, took 75 s to save and 71 s to restore on a busy machine.
- An owner can save a space in which a guest made an object, but only root can restore it, with `--trust`. The snapshot command does not say so.
- On a node that is cut off, a snapshot or a restore waits for the cut to heal, and only then fails.
