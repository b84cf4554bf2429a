# After `mlockall`, a held exit held its node's others

Known since [exits were first held](../decisions/held-exits.md).

**Cause.** `mlockall` reads the page of each exit word, which then holds nobody. The exit waited at the gate.

**Fix.** The agent drops such a page from the kernel's cache 50 ms after a living thread has read it.

**What failed.** Mapping the page so that `MCL_FUTURE` leaves it unread. Python has its word before its first line runs, so that helped too few programs.

**Test.** `test_a_held_exit_holds_no_other_after_mlockall`. The expected failures use a thread that drops its robust list, and one that ends just after `mlockall`.

**Cost.** One BPF run at each thread's end.

**Left.** An exit within those 50 ms still waits at the gate. [Some processes](../decisions/held-exits.md#what-is-left) have no word.
The kernel keeps the namespace's accounting lock through the whole write, so no wait at the gate can let another exit by. A `CLONE_VM` child [now has a word](clone-vm-exit-unsaved.md).
