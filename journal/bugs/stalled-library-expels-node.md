# One program's slow page stalled the agent

A model tester found this in 0.6.0.

**How it showed.** A library's page left the cache and its file server stalled, and the node was expelled. A job that swapped under its own memory limit did the same (`swapping-job-stalls-agent`).

**Cause.** Brief proofs and remote executions read a page on the loop if it was anonymous or had been read lately. The agent's answers were copied into programs on the loop, which then did their cgroup's reclaim.

**Fix.** All of those are bounded calls, and the guesses at which pages are present are deleted.

**Test.** `test_the_agent_reads_no_page_of_a_program_on_its_loop` in tests/guards/test_slow_pages.py. The case with swap exits 0 on an emulated Linux 6.12.

**Cost, and what is left.** Two context switches for each such page. That was not measured.
