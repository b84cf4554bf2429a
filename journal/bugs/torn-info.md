# MSG_INFO gave a count that was never true

**The part that was left open below is fixed.** Any removal between the first and last survey now spoils a count, which makes it exact. For it to end, a last detach waits in the standstill as a removal does.
That is safe because nobody can know of it yet: [exits are held](../decisions/held-exits.md), and `shmdt` and `munmap` now wait for the home's answer however long it takes. An `exec` that was not held cannot wait, and costs another try.
The price is that under 2% loss, beside a process that calls SHM_INFO flat out, the test's 2,000 last detaches took it 109 s on a busy machine.

**Found by** the model tester `calls`. A process always had one or two queues, and under 3% packet loss MSG_INFO on another
node said 0 or 3. SEM_INFO and SHM_INFO share the code.

**Cause.** The answer added up the shards' tallies, which are taken at different moments.

**Fix.** A survey counts only if one before it and one after it show no creation or removal. If they do, the next try holds the space's
creations and removals (`Standstill`) from its first survey to its last, as Linux's lock on the table of ids does. Tries with and without a hold alternate, so
every shard has just answered when a hold begins. A crowd of callers cannot keep creations waiting: while they wait, tries without a hold succeed.
A suspected node holds nothing, and a hold has [a time limit](info-call-freezes-all-keys.md).

**What failed first.** The census held creations until two surveys agreed. The model tester `b-core` ran `ipcs -s -u` during a job's teardown, and every
creation waited 5 to 6.6 s for the last removal, so that was undone. A hold must last for a fixed number of surveys, not until something happens.

**A wrong guess.** We took the totals of messages to be part of the bug, and making them exact would stop every queue. But Linux has kept them in
counters for each CPU since 6.1, and adds those up with no lock. On a bare kernel, with one queue that holds one message at most, a sender on one CPU and
a receiver on another, 34 of 1.5 million MSG_INFO calls gave an impossible `msgmap`, down to -29. So the test of messages became one of queues.

**Left open.** A segment that ends at its last detach cannot be held, since an exit detaches too. `used_ids` is right even so, because a number
that only falls passes through every value. But `shm_tot` can count two such ends in the wrong order. Trying again until none falls within the
surveys would never end beside a job that keeps replacing its segments.

**Why no answer can be both prompt and exact.** Let segments end by their processes' exits, on several nodes, each within a round trip of the last. An answer during that stream
must count some ends and not the next, and the two at that split could have come in either order with every packet the same ([two-ends-order](two-ends-order.md)). So it is wrong in one of the two runs,
or it waits for a gap that need never come. Holding only the `shmdt`s was considered: a held count would let its node vouch for mappings that the home has yet to lose, and an [overdue](../decisions/overdue-ends.md) `shmdt` returns anyway.

**Test.** `test_msg_info_counts_the_queues_of_one_moment`, `Registry.InfoGivesACountThatWasTrue` and
`Registry.InfoIsOfOneMomentOfATeardownAndDoesNotWaitForItsEnd`. `test_shm_info_counts_the_pages_of_one_moment_beside_last_detaches` was expected to fail then.

**Cost.** A status call takes three surveys in place of one, and six beside creations or removals. Those wait for three of them.
Beside 16 processes on 8 nodes that call SEM_INFO flat out, 8 creators made 556 sets in 6 s in place of 2,352, and waited 0.2 s at most (one run, on 3 busy cores).
