# Claimed messages were lost when many nodes' TCP was blocked

A model tester found this, in what [an earlier fix](mixed-burst-loses-messages.md) left.

**How it showed.** Ten of 21 nodes had their TCP blocked, and nine had a stuck offer. Two or three small messages that the tenth claimed reached nobody, in 2 tries of 3.

**Cause.** A node with over eight stalled peers took itself for busy, and never sent stuck calls in datagrams.

**Fix.** It now only waits longer, until it has twice tried a new connection. It does not wait for a suspected peer, whose programs have about 2 s left.

**Test.** `CallsNeedNoConnectionThoughManyPeersAreStalled`, which failed without the fix.

**Cost.** A node that really is overloaded adds up to 32 KB of datagrams for each peer whose calls have stood still for 4 s.
