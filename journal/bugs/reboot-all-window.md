# A machine that returned as the last ones stopped turned a reboot into a loss of every shard

**Found by** the model tester `b-cluster`. Every machine was rebooted, and the first returned in the 0.2 s before the last two gave up their stop.
Every key then gave EIO until `accept-loss`.

**Cause.** The newcomer had the old map, so the council took it for a survivor, though it knew nothing of the old objects.

**Fix.** Each node tells the leader whether it is a *witness*: it has held a shard, or had an answer from one. Shards are marked as lost only while a witness answers.
If all their holders are gone and every member says, with that map in hand, that it is none, every shard starts empty with no record of a loss. Calls that waited go on, as if
their machine had started a moment later. Expelled members that are silent are taken off the map first, as any reboot does.

**Tests.** The simulator's `newcomers-see-a-reboot` and `newcomer-that-saw-an-object-sees-its-loss`, and
`Council.ANewcomerThatOutlivesTheClusterSeesALossOnlyIfItHadAnAnswer`. On five real agents, a call that waited got EIO before and ENOENT after.
With the fix taken out again, the first scenario and the unit test each fail for 10 seeds of 10.

The second scenario first looked only at the call in flight, which gets EIO from the end of its session whatever the council records. It passed though no answer made a node a witness, and so did
the map's audit, which cannot see answers. It now repeats the call, and with that bug planted it fails for 10 seeds of 10.

**Cost.** One byte in a renewal. While no witness answers and an old holder is still in the map, calls wait for it or for `forget`, where some gave EIO.

**Set aside.** A longer stay of the last agents only moves the window. A new cluster id would make every newcomer's agent exit, and kill programs that had seen nothing.
Taking every total loss for a reboot would hide it from a drained node whose job still runs.
