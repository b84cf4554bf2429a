# A full queue fell behind while its callers' connections opened

**Found by** the simulator: `full-queue-recovers` failed for seeds 39, 45 and 80 of 100, as [full-queue-eased](full-queue-eased.md) had left it. The queue moved 10,300 messages a second even before its tail stalled.

**Cause.** Jitter reorders a busy stream's parcels, each gap counts as a loss, and the fifth loss moves the stream to its connection. That connection was opened only then, so the stream stood still for two round trips.
A queue's line waits for every summons in turn, so each of about ninety such handshakes could stop all callers. The backlog from that came on top of the stall's.

**Fix.** The third loss opens the connection with an empty frame, while parcels still carry the stream.

| seed 39 | messages a second in the first 250 ms | when behind | all on time, after the stall |
|---|---|---|---|
| before | 10,300 | 13,050 | not in 2 s |
| losses never move a stream (a trial) | 11,500 | 12,650 | within 1.25 s |
| the fix | 11,500 | 13,050 | within 0.75 s |

**Tests.** `LinksTest.OpensTheConnectionBeforeLossesMoveAStreamToIt`, and the scenario, which is unchanged and passes 600 seeds of 600.

**Cost.** A stream that loses three or four parcels in quick succession, and no more, has a handshake that it did not need.

**Wrong guess.** The thin margin was blamed on the five hops for which a message keeps its room. That ceiling is real, but it was the start that used up the time.
