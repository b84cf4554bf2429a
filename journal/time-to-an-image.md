# Time to an image on one machine

## Where it stands
One run each, on a quiet machine with 32 cores. Every image was identical to the bare kernel's.

| Job | Keyspan | bare kernel | |
|---|---|---|---|
| `bench/run imaging --seconds 4`: 8 nodes, 1 GB model | 40.6 s | 31.6 s | 1.28x; the target is 1.15x |
| `tools/demo --nodes 4 --model-mb 4096 --shots 128 --receivers 64` | 29.7 s | 4.6 s | 13.2 s of it is the first load |
| `tools/demo --nodes 150 --workers 900 --shots 1800 --receivers 2` | 20.8 s | 2.3 s | 19.4 s of it is migrating and stacking |

The last two compute almost nothing, so they time moving the model and passing locks. The attempts so far are in
[tiles-under-a-lock.md](tiles-under-a-lock.md) and [page-bandwidth.md](page-bandwidth.md). None of these three jobs was
timed on that machine before them.

## Profile
A shorter job of the first kind (512 MB, 256 shots of 200 receivers), on a busy machine:

- The agents used 22 s of processor time beside the workers' 110 s. No one cost stands out: sending and ciphering are
  about a seventh each. When the workers fill every core, that time is added to the job's.
- A band took 13 ms: 4.5 to get the lock, 5.2 to update it and 3.0 to release it. The worker's core does no imaging
  meanwhile.
- Updating the model took 3.0 s of 17, though it computes almost nothing. A worker rewrites rows of 96 pages, too long
  for a habit, and a slab has too few of them to prove a stride. So each row probably pays for 8 single pages again.

## What to try next
- Let habits cover runs up to an extent, and gaps. That widens what a crash can lose, so the guarantee changes first.
- The master keeps its copy of the model, and every update waits while it discards part of it. A fill that was never
  read could drop its pages as it saves them.
- The first load ran at 0.3 GB/s for 4 GB, against 0.85 for 1 GB. It touches 12 GB of fresh memory, which is slow in
  this guest: the bare kernel took 3.4 s for a third of that. Whether that is the whole cause was not established.

## Other page figures from the same machine
| | GB/s |
|---|---|
| `pages-capped`, 4 nodes, 1 GB in a cache of 256 MB: fill, read, rewrite, strided | 0.74, 0.92, 0.68, 0.51 |
| `touched`, 256 MB for 2 s, median of 3, Keyspan and the bare kernel: reads | 13.1 and 14.1 |
| the same, writes | 11.6 and 14.7 |

Both `touched` figures miss the target of 2%. A run that short includes the sweeps in which the pages are still being
saved, and no longer one was made there. A run of 10 s on a busy machine gave 1.14 and 1.03 times the bare kernel, which
is noise.
