# Three scenarios that count hops failed for a few seeds in a thousand

**Found by** campaigns over many seeds. CI's seeds are fixed, but any change to a protocol gives each a new history.

**Cause.** The tests were wrong. The simulator makes a thread wait up to 5 ms for a processor after 2% of its faults, and the working-set
scenarios divide elapsed time by a hop of 1 ms. In seed 206 of the hand-over, four such waits added 12 hops to 40 rounds of 8.2.

**Fix.** The processes whose hops are counted never wait for a processor. When [late-semop](late-semop.md) made the hand-over longer, its last
rounds met the move of the queue's head in 3 seeds of 200. Its warm-up is now ten rounds shorter.
