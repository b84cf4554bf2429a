# A killed poster left a waiter asleep

**Found by** a model tester.

**How it showed.** A consumer stayed in `sem_wait` with the value above 0, after 166 of 11,308 killed producers.

**Cause.** The offer of a turn comes between libc's store and its wake. The futex watch never looked again at a word whose page stayed on the node.

**Fix.** Each search compares every word that has a sleeper.

**Test.** `a_post_whose_wake_never_comes_ends_a_wait` in `memory.libc_waits`.

**Cost.** One read for each such word in each search.
