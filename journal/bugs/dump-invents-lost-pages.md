# `keyspan dump` reported lost pages that were not lost

Found in 0.4.0 by the model tester `operator`. While memory was short, a dump of a segment with unwritten pages failed with "4096
lost pages".

**Cause.** The dump takes EFAULT for a lost page, and a read of an unwritten page was refused for memory.

**Fix.** A read is never refused: see [read-costs-memory](read-costs-memory.md). EFAULT from a read-only attachment now means a
loss and nothing else.

**Test.** `Rationing.ReadingIsFreeAndLeavesLittleBehind` in unit.pages.

**Cost.** Nothing measurable.
