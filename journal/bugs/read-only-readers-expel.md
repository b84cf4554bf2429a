# Idle read-only attachments got a healthy node expelled

**Found by** the model tester `b3-calls`. It was never released.

**How it showed.** 600 processes had a segment attached with `SHM_RDONLY`, and 300 others on their node wrote to it. The agent stalled, and the node was expelled.

**Cause.** Each write fault, save and recall [looked for private copies](pinned-read-only-attachment.md) in every reader's page tables, on the agent's loop. One turn served many faults, and each sweep repeated every look.

**Fix.** Looks are queued and made in rounds, for 2 ms of a turn and 10 ms of a sweep. A round opens each reader's page map once for up to 32 extents. A write fault is answered, and a page leaves, only after a round that began
after it asked. With few readers that round ends at once, as before. A fault whose page leaves meanwhile is made again.

**Test.** `test_looking_at_many_readers_does_not_stall_the_agent` in `memory.private_copies`.

**Cost.** The tester's fill takes 1.9 s, against 0.4 s with readers that attach to write. With so many readers, a copy that is made during a round is found only by the next sweep, and sweeps take longer to get round.

| Idea | Why not |
|---|---|
| Skip a mapping that has no `anon_vma` | The pager's own requests give it one. |
| Skip a process that has never pinned a page | Any direct I/O counts, for good. |
