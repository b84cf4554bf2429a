# A crashed machine's undo went before an end that had been seen earlier

**Found by** a model tester's [recorded check](../measurements/checking-three-hops.md), with three copies. After two crashes, a wait for zero gave EAGAIN where every order of the record left zero.

**How we traced it.** We added up the semaphore's changes since the last `GETALL`. The value could be too high only if a negative undo had been clamped at zero before a positive one that should have preceded it.

| Time, s | Event |
|---|---|
| 171.17 | Node 2 crashes, holding a negative adjustment. |
| by 171.98 | A process on node 1 is seen to end. Its undo is +2. |
| 172.58 | Node 7 crashes, holding a negative adjustment. |
| 175.64 | Both have been expelled, and the set's calls resume. |

**Cause.** An undo waits at a set while a suspected holder's could change its effect. It was confirmed at once, since no call can pass it. But an expelled node's undo went before all that waited, even if that node had crashed later.
The same could happen with one fault: behind an open offer, behind an announced end, or when the suspect was only cut off and still ran. The number of copies played no part.

**Fix.** An expulsion passes only ends that nobody has seen. An undo that comes while a holder of the set is suspected *yields*, and its exit stays held until it is applied or the suspicion is over.
Any other undo is confirmed at once, waits for no suspect, and is passed by nothing.

| Rejected without being built | Why |
|---|---|
| Never wait for a suspect. | A program that knows of a power cut, and then ends, would have its undo go first. |
| Confirm every undo only when it is applied. | Exits would wait for other nodes' offers, and without limit behind a pinned page. |

**Cost.** Such an exit is reaped up to a lease later. The calls behind it already waited that long.

**Tests.** In `Suspects` of `unit.sysv`: the two `AnEndBehind*` cases, `AnEndThatWaitsOnSeveralSets*`, and `ACrashedHoldersUndoGoesBeforeThatOfALaterExit`, which used to demand the early confirmation.
The recorded check was then clean, with three copies, 510,000 records, and four each of double crashes, killed wardens and cuts.
