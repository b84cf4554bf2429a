# A slowly filled buffer was taken for a private run

**Found by** the model tester `pages`.

**How it showed.** A producer wrote each page of a 1 MB buffer once a turn, 1 ms apart, and a consumer on another node read them all. A crash after the eighth message lost 176 of 256 pages. A 3 MB result
that was written once in its life lost about 100.

**Cause.** Pages are mapped writable ahead of a thread. Each save of such a page counted as a write, and so did its first change between two checksums, which also marked it as unshared. Two counts made a page private at
the release. A fork saves its parent's pages, so forks in the middle of a run did the same, which fits the failures of the sweeper's `forks` role.

**Fix.** The default has no private runs ([released pages](released-pages.md)). Without strict saves, a release leaves a page unsaved only if two earlier releases found it written, with no other node's use between.
Only releases tell one write from the next. Checksums count a rewrite only when a page changes in two periods in a row.

**Tests.** `WithoutStrictSaves.AResultThatIsWrittenOnceIsSavedHoweverSlowly`, `ABufferThatAnotherNodeReadsIsSavedHoweverSlowlyItIsFilled` and `ForksInTheMiddleOfARunDoNotMakeItPrivate`.

**Cost.** A run that is rewritten many times between releases is now saved at the first two of them.
