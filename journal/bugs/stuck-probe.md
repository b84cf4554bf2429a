# A finished result stayed unsaved beside a counter

**Found by** the model tester `pages`.

**How it showed.** A writer rewrote a 63-page result eight times, announced it, and went on counting in the page before it. A crash 10 s later lost all 63 pages.

**Cause.** One protected page stands for all the private pages of an extent. The walk that chose it fell into a short cycle unless the whole extent was private, and here it stayed on the counter. Even a full walk
could take seconds to reach a small finished part.

**Fix.** The default has no private runs ([released pages](released-pages.md)). Without strict saves, the walk now visits every private page. Every sixteenth page is also checksummed each period, so that no run of 64 KB
escapes, and one that has not changed is probed next. The probe still decides, since a write may change nothing.

That alone left 55 pages lost: after the save, the counter's next fault was taken for the start of another pass, which mapped the result again and kept it. So for three quiet periods after a probe has gone
unanswered, nothing in that extent is private, and checksums tell the live pages from the rest.

**Tests.** `FinishedPart.IsSavedWhileTheRestIsStillWritten`, with five shapes, and `WithoutStrictSaves.AResultStaysSavedBesideACounterThatGoesOn`.

**Cost.** Up to 64 KB is read for each private megabyte in each period. Pages that are rewritten with the same values are probed once each, and can delay the finding by as many periods.

**Rejected.** Protecting sixteen pages at once would cost a steady writer sixteen times the faults.
