# Writing a matrix's column got its readers' node expelled

A model tester found this in 0.6.0.

**How it showed.** 900 idle workers had a matrix attached. Another node set one column, and their node was expelled.

**Cause.** Each recalled page was a run of its own, and the kernel visits every attached process to drop a run. All were dropped in one turn of the loop, since page messages had no limit.

**Fix.** Work gets a `Slice` of 10 ms in each turn: each kind of handler, page messages, recalls, write-backs, evictions, new calls and exits. The council's datagrams are read in every turn that leaves work over.

At first all handlers shared one slice. Peers' sockets then queued behind a crowd's faults, and `test_a_crowd_with_thousands_of_attachments_does_not_get_its_node_expelled` failed.

**Test.** `test_a_column_is_recalled_from_under_many_readers` in tests/guards/test_crowds.py. `CrowdedLoop` tests the loop alone.

**Cost, and what is left.** The recall takes as long as before, and now shares the loop. A few clock readings are added to each turn; that was not measured.
