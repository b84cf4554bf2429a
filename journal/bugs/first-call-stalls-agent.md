# A program's greeting could stall the agent

A model tester found this in 0.6.0.

**How it showed.** A process claimed to have gained privileges, with its proof in a stalled file. The node was expelled.

**Cause.** The proof was read on the loop.

**Fix.** It is a bounded call, with 50 ms and one thread for each user.

**Test.** `test_the_agent_reads_no_page_of_a_program_on_its_loop` in tests/guards/test_slow_pages.py.

**Cost, and what is left.** A proof that is late counts as none, so a set-user-ID program that is swapped out just then has only its user's rights.
