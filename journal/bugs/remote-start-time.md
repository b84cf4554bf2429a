# Another node's process had the wrong age

**Found by** a model tester. From a machine that had been up for ten days longer, a new process looked ten days old.

**Cause.** A birth in `/proc/PID/stat` counts from its own machine's boot.

**Fix.** The copy carries that boot's time of day, and the birth is moved by the difference.

**Test.** `test_a_new_process_looks_new_from_both_machines` in `spread.clocks`.

**Cost.** A step of either time of day moves the birth too.

**What is left.** The field has no sign, so a birth before the reader's boot shows as 0.
