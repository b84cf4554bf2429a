# A shell made a daemon's data file its standard error

Found by the model tester `t-clients`, in [an earlier fix](warning-in-data-file.md). A daemon with its data file at descriptor 2 ran
`system("true 2>/dev/null")`, and a later warning overwrote 41 records.

**Cause.** The shell saves descriptor 2 and puts it back with `dup2`, which counted as choosing it. The tracer also marked the file when a
program started while its parent had another one there, or had gone.

**Fix.** The first judgement of an open file now stands. One that is inherited unmarked, or that `dup2` displaces unmarked, is ruled out for good,
by a second inert mark. A program whose parent is init marks nothing.

**Test.** `test_no_message_lands_in_a_file_that_merely_has_descriptor_2`, by the ways `shell`, `orphan` and `restore`.

**Cost.** Up to three system calls for a `dup2` onto descriptor 2. A program whose spawner has ended before it starts may lose messages to the agent's log.

**Left.** A subreaper's orphan was still compared with the wrong parent, until [a later fix](warning-in-data-file.md).

**Rejected.** Another value of `F_SETSIG` for the second mark would change the signal of a socket or a lease.
