# A short stall held a hot page's users for seconds

A model tester found this in 0.6.0.

**How it showed.** 150 nodes added to a pinned counter with 10 ms of delay. After a cut of 0.6 s, they waited for up to 4.9 s.

**Cause.** A thread whose remote execution was declined as late fetched the page. One stall did that to all nodes, and the page visited each in turn.

**Fix.** A thread tries again, and fetches only after three late ones in a row.

**Test.** `test_a_short_stall_does_not_send_a_pinned_page_round_its_users` in tests/memory/test_pinned.py.

**Cost, and what is left.** Over a path that is always too slow, a thread first wastes two more trips. The run on 1,000 machines, which stalled for 20 s, was not repeated.
