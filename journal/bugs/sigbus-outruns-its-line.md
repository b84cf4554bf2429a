# A process died of SIGBUS before it was told why

**Found by** `faults.a_lost_page_is_named_and_handed_back`, which failed once on overloaded cores with an empty standard error.

**Cause.** A thread of the agent writes the line, and the loop gave it 5 ms. The process could end before that thread had taken its descriptor.

**Fix.** The page is poisoned without a wake. The thread is woken once the line is written, or after half a second, as for a kill.

**Not taken.** Letting the thread fault again until it was told would have started its 30 s wait again.

**Test.** `faults.a_sigbus_waits_a_moment_for_the_line_that_explains_it`.

**Cost.** A SIGBUS comes up to half a second late if standard error is full, three times at most for a process.
