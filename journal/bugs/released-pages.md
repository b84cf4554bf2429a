# A crash lost pages that a program had finished and announced

**Found by** model testers of 0.4.0, on the real programs with default settings.

**How it showed.** A writer filled 312 pages, announced them, and its node crashed. All 312 gave SIGBUS if the writer had rewritten them a few times, if it had gone on to the pages next door, or if a
helper process had written them and another made the call. The second also happened with `pages.strict_saves = true`.

**Cause.** A crash loses every page that the node has the right to write, and 0.4.0 gave out and kept rights on guesses. A release covered one process and left out private runs. A shard granted any guess at a
node's own data, and guesses at others' data if the pages seemed to pass from writer to writer. The strict setting changed the release and stopped the learning, but not the sweeps, habits or hand-overs.

**Fix.** `pages.strict_saves` is the default, and now means two invariants.

- A shard grants a write right only for a write fault, a proof from the thread's code, or a page that holds no data (`History::safe_to_guess`). Every guess passes there, so the rest become read-ahead.
- A release gives back every write right of the node, ends every proof, and waits for the saves. There are no private runs.

The four settings that let a crash lose more are now one `PagePolicy` in the cluster's settings, and the council refuses a node whose policy differs. They share the byte that `save_before_release` had in the
council's log, so format 1 is unchanged.

**Tests.** `StrictSaves.NoHabitPutsDataAtRisk` checks a node's rights after every step of random habits. The simulator's `crash-loses-only-written-and-blank-pages`, its random runs, the history checker and the
sweeper judge the rule with no excuse for guesses. Tests of hop counts and guesses name `strict_saves = false`, which keeps its own fault tests.

**Cost.** Writing a saved page again takes a round trip unless the code proves the write. In a trial of these invariants on four local nodes, the imaging job, the farm, the inversion and the table ran as before.
The transpose went from 3 times the kernel's time to 17, the pipeline from 7 to 40, and the stencils from between 3 and 7 to between 80 and 260.

**Rejected.** Letting a node guess at pages that it has written since its last release is within the rule, and would help a long sweep that never releases. But a guess would then again decide what a crash loses.
