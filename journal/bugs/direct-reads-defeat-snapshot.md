# Direct reads defeat a snapshot

**Open.** A model tester found this in 0.6.0. With twelve processes reading into a segment with `O_DIRECT`, nearly every try deadlocked. The job paused for up to 13 s at a time, and the command failed. Nothing is lost.

A read has pinned some pages and needs the next, which the hold refuses. These cures were reasoned, and none was built:

| Way | Why not |
|---|---|
| Let a fault pass the hold while the page before it is pinned | Without fetching ahead it takes a round trip for each page. With it, a streaming reader has begun its next read before anyone looks. |
| Hold the pages in ascending order, as transfers take them | It takes a round for each transfer, and only chases a reader that streams. |
| Have every node keep new transfers waiting, and finish the open ones | This should work. It needs a gate in the shim and the tracer. |
