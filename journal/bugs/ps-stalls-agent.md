# `keyspan ps` stalled a crowded node

A model found this by reading. Beside 12,000 processes the agent was silent for 0.4 s, which gets a node suspected.

- **Cause:** It read every process's files in one turn of its loop.
- **Fix:** It reads them a slice at a time. One walk serves all who asked before it began.
- **Test:** `test_an_agent_answers_promptly_while_it_lists_a_crowd`, which needs `KEYSPAN_HEAVY=1`.
- **Cost:** A user's request now reads every user's processes. Listing the pids, and encoding the answer, are still one step each.
