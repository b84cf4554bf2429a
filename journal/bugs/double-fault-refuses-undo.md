# Two faults beside a hog refused a small job its undo

**Found by** a model tester, in three recorded runs. This bug is open, under `waiting-hog-kills-bystander`, and no fix was built. It has no test of its own.

**How it showed.** Another space took all the memory that it could, one of five nodes crashed, and a second was paused for a few seconds. A first `SEM_UNDO` of a job within its quota then gave ENOMEM. The manual says that only a space with many undo records is refused. 27 single crashes did not bring it about.

**Cause.** It was read, not traced. `Budget::rationing_at` spares undo lists only below the hard limit, and the second node's failovers reach that.
