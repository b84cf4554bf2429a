# Wide `SEM_UNDO` calls beside other holders stalled the agents

**Found by** the model tester `t-core`. 64 workers each added one, with `SEM_UNDO`, to a window of 500 semaphores that overlapped a neighbour's. Nodes were
suspected and frozen with no fault. With 900 workers the cluster was still freezing after 80 s.

**Cause.** To learn whose death could change a call's result, the home compared every adjustment of every holder with every operation of the call:
holders × width² steps for one call, on each copy. Time-outs and ends did the same.

**Fix.** It first lists the call's semaphores that another process has adjusted. For each holder it then skips through the two sorted lists until they meet.

**Test.** `test_a_crowd_holds_overlapping_windows_with_sem_undo`. The tester's 900 workers now finish in 5 s, of which they sleep for 4.

**Cost.** None. A call can still take holders × width steps, if all of a node's holders have semaphores that lie between the call's and never meet them.
