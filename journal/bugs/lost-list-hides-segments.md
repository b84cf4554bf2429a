# A long list of lost pages left whole segments out

Found in 0.4.0 by the model tester `ops`. With 1,400 scattered ranges lost, `status` printed 1,000 and did not say so. One segment
was not named, and its owner's `top` showed no loss.

**Cause.** The list was cut in the order of segments, and a user's total was added up from it.

**Fix.** Each segment's count is kept beside the list, and is never cut. What the list leaves out gets one row for each segment,
and is `more_lost` in JSON.

**Test.** `Report.CountsEverySegmentsLostPagesThoughItsListIsCut` in unit.pages.

**Cost.** Nothing measurable.
