# One user could use up an agent's descriptors

**Found by** the model tester `guards`, in 0.4.0, as what [an earlier fix](no-descriptors-kills.md) left.

**How it showed.** Under a low limit, one user attached segments, started processes or held connections until the agent refused more. It then refused every other user too.

**Cause.** Each use had a share of the table, but no user had.

**Fix.** Segments' files, followed processes and silent connections are charged to a user. One who is charged for an eighth of the table gets no new segment once 10/16 of it is full, and no new process or connection past 11/16.
The others go on to 12/16 and 14/16, as before. The large user's two marks differ so that they can still start `ipcrm`. Half of what the others leave, as for address spaces, would have halved what a lone user may hold.

**Tests.** The two named `test_a_users_..._leave_room_for_another_users` in `tests/guards/test_shortages.py`. The first was an expected failure.

**A second bug.** One run in ten of the new test hung, because a child had ended with status 125. The agent may refuse a connection before its request has come. If that arrives just before the close, the kernel reports a reset ahead of
the refusal, and the shim took the agent for gone. It now reads once more. `test_a_refusal_that_crosses_the_request_ends_no_program` makes 30,000 such calls.

**Cost.** A lone user holds a sixth fewer segments, and a fifth fewer processes, under one limit.

## Still open

Sleeping threads, runs and forked address spaces also keep descriptors, and are not charged. Their own limits keep them far below the package's 524,288, but not below every limit.

One user can still take all of a node's pids, which `test_a_users_threads_leave_pids_for_another_user` shows, and the cluster's ids and `ftok` records. Nothing was tried for these. The kernel gives no user a share of the
first two either, and a job that needs them all would be refused.

Memory now has [quotas and caps](../decisions/space-limits.md). A job can protect itself with a quota, and root can bound every user. Neither is on by default, since no figure suits every site.
