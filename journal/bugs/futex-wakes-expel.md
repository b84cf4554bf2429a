# A burst of futex wakes got another node expelled

**Found by** the model tester `t-core`. 450 processes of one node each made a `FUTEX_WAKE` in a segment at the same moment. Another node, where 450 idle
processes had it attached, stalled for up to 21 s and was expelled. A static program needed only `sem_post`.

**Cause.** A wake asks every node that maps the segment whether it has a sleeper. Each question read `/proc` for all of that node's attached threads, at once,
and the questions that came together were answered in one turn of the loop.

**Fix.** The search that already runs in slices of 100 µs now answers them. A question waits for the next search to begin, and one search answers all that
waited. The wake itself, which goes only to a node that has a sleeper, no longer searches again. The second way to search is gone.

**Test.** `test_a_burst_of_wakes_does_not_stall_a_node_with_many_threads` in `memory.sleepers`.

**Cost.** A lone wake waits for a search of all the node's attached threads, not only those of its segment, and for the rest of one that has begun.
