# A program that had heard of a holder's death still found its lock taken

The promise check of 0.6.0 saw a harmless form, and the guarantee was narrowed to fit. A model tester then made it a wrong answer.

**How it showed.** A set's head got no TCP, and so no maps, while UDP renewed its lease. The holder's machine crashed. `kill(pid, 0)` gave ESRCH on a third node, and GETVAL on the head's node afterwards showed no undo.

**Cause.** A command carries the newest expulsion that its node knows of, and a head waits for that map. That does nothing if the caller's own node lags and the news came through a pipe.

**Fix.** Commands carry suspicions too. The leader expels a node only when every other node has reported the map that suspects it, or has no lease left. After half a lease it stops renewing those that lag. The tester's proposal, to refuse grants alone, leaves a gap: a lease from just before the suspicion outlasts the dead node's. The first try renewed the laggard again right after the expulsion. The unit test looked only at that instant, and the rerun of the case caught it.

**Test.** `Council.NoNodeRunsProgramsUnawareOfASuspectThatIsExpelled`.

**Cost, and what is left.** A lagging node delays an expulsion by up to half a lease and the time of suspicion, and its programs freeze until it has the map. A second crash within that time delays the first expulsion until its own. A suspicion now ends loans of keys. A node that itself reports its programs gone, as when its warden is killed, is still expelled with no suspicion first.

**The tester's script** passed with this fix, and no longer reaches its check. Since fe4de809, ESRCH also waits for every node's word on spread workers. The script blocks TCP until it sees ESRCH, so the blocked node is now expelled first, and its worker dies with no answer.

We checked that with two changed copies of the script, three trials each. In the first, ESRCH came after 12 or 13 s. The head's node had been expelled by then, its worker was dead, and the watchdog's own GETVAL showed the undo.
The second took the earliest news there is, the holder's expulsion in `keyspan status`, which came after 5 s. The head's node was still up, and its worker's GETVAL showed the undo each time. So the script's status of 1 comes from its dead worker, and from no wrong value.
