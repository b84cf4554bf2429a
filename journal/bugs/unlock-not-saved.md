# The unlock of a wait-for-zero lock returned with its pages unsaved

**Found by** the model testers `record` and `pages`.

**How it showed.** A worker took semop(2)'s example lock (wait for zero and add one), made another System V call, wrote a record and unlocked by subtracting one. A crash 10 ms later lost the record.

**Cause.** An unlock was recognised only if the thread's previous call was the lock. Otherwise a subtraction on a known lock passed for taking it, and without strict saves that is no release.

**Fix.** By default every `semop` that changes a value is a release ([released pages](released-pages.md)). Without strict saves, a node remembers which locks are taken by waiting for zero, and a subtraction
there is always a release, whichever thread makes it and whatever came between.

**Test.** `WithoutStrictSaves.TheUnlockOfAZeroLockSavesWhateverCallsCameBetween`.

**Cost.** Such an unlock waits for its pages before it is sent.
