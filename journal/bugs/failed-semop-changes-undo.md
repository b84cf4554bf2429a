# A failed `semop` erased an adjustment

Found by a model tester. A lock of 32,767 units was never given back.

**Cause.** The ops were taken back first to last, through a value out of range.

**Fix.** They are taken back last to first.

**Test.** `LateAnswers.ASemopThatIsTakenBackLeavesItsAdjustments`.

**Cost.** None.
