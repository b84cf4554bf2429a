# An agent grew with every segment that a living thread had written

**Found by** a model's stress test: over 900 scratch segments of 64 MB, the agent grew by about 7 MB.

**Cause.** The cache notes what each thread has asked to write, to give unused rights back. Only a failed call, the thread's end, or a release without strict saves emptied that list.

**Fix.** The node's last detach of a segment takes it out of every thread's list, as it already did from the cache's other records. Emptying the list at each strict release would have missed a thread that only calls `shmdt`.

**Test.** `StrictSaves.AThreadThatLivesOnKeepsNothingOfItsRemovedSegments` in `unit.pages`.
