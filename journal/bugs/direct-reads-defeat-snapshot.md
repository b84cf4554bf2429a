# Direct reads defeated a snapshot

A model tester found this in 0.6.0.

**How it showed.** With twelve processes reading into a segment with `O_DIRECT`, nearly every try deadlocked. The job paused for up to 13 s at a time, and the command failed. Nothing was lost.

**Cause.** A read had pinned some pages and needed the next, which the hold refused. The hold waited for the pinned ones.

**Fix.** Once a hold of the pages has timed out, every node closes a gate before the next. A write fault passes it only if the page before is pinned, or the one that its thread last got, and it maps only its own page. So an open read goes on until it holds nothing, and a new one waits at its first page. The shards are flushed until none finds a write right, and only then held. The gate only delays faults, and opens by itself when the try ends, so it has no part in the snapshot's exactness.

**Test.** tests/clients/test_snapshot_transfers.py, with one buffer and with 16. Without the fix both fail after 50 s.

**Cost.** Nothing for a snapshot that succeeds at its first try. Beside direct reads that try is still lost. The longest pause was 0.8 to 1.6 s, on overloaded cores. Nine processes that each kept four asynchronous reads open were saved three times of three, with pauses of up to 3.2 s.

| Another way | Why not |
|---|---|
| Let a fault pass the shard's hold while the page before it is pinned | It takes a round trip for each page. At the gate, rights still come ahead, and only their mapping is page by page. |
| Hold the pages in ascending order | It only chases a reader that streams. |
| Stop new transfers in the shim and the tracer | They do not see every call that pins. |
| Copy pinned pages as they are, once all else is still | It needs a new kind of save, and a mistake there would give a wrong snapshot. |

## The gate held a read that had pinned pages

**Found by** CI: the test with 16 buffers once failed every try. About one try in five had always failed, and the retries had hidden that.

**Cause.** At a buffer's first page, only the thread's last page shows that it holds something. The gate did not know that page for a thread's first fault. It also forgot it if the same fault came twice.

**Fix.** The gate keeps two pages for each thread, and passes a first fault that comes in the first quarter of its time.

**Test.** With 256 buffers the old gate could not save at all. Now 16 snapshots of 16 passed at the gate's first try, with either count.

**Wrong guess.** We first let every fault pass for a moment. That made 9 tries of 24 fail, probably since it began new reads.

## The tester's case can still fail on busy cores

It takes a read of 3 s as the sign of three deadlocked tries. On three busy cores it failed so in four runs of five, with reads of 3.4 to 4.1 s.
But all nine snapshots were saved within 3.9 s, and paused the job for 0.8 to 1.2 s. With no snapshot at all, the longest read took 2.1 to 2.7 s there.
So the time is that of a slow read and one lost try. We changed nothing.
