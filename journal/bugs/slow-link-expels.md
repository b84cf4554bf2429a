# A node with a slow uplink was expelled as unreachable

**Found by** the model tester `t-ops`, before any release. The fix of [tcp-wall-never-expelled](tcp-wall-never-expelled.md) exposed it. With one of 12 nodes held to 10 Mbit/s
while six read a segment, that node was expelled in 5 runs of 6, and its jobs were killed. 0.4.0 did the same only if no small calls masked it.

**Cause.** A stream shows progress only when a whole piece arrives, and a piece had up to 256 KB. If that took over 2 s, the link dropped the connection and began the
piece again. So a slow stream never moved, and looked blocked.

**Fix.** A stream that is sent again goes in pieces of 16 KB, which is still more than a narrow path passes. The node then stayed in 6 runs of 6, at 2 and 10 Mbit/s.

**Test.** `LinksTest.ASlowConnectionIsNotTakenForABlockedOne`.

**Cost.** None in normal running. A peer that gets less than about 16 KB in 10 s still counts as unreachable.
