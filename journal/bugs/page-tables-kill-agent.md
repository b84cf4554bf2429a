# Programs' page tables got an agent killed for memory

A model tester found this in 0.6.0.

**How it showed.** Under a cgroup limit of 256 MB, 64 workers read headers across 2 GB, and the kernel killed the agent.

**Cause.** A page table is charged to whoever maps its first page, and the budget counted only the heap. It also overlooked sleeping senders' texts.

**Fix.** The agent counts the tables that it may have made. They take first what the cgroup allows beyond the budget, and then from the cache. Only its end frees a process's tables, so past half of the free budget the largest user's largest process is killed, with a message, much as Linux would under a job's limit. A sleeping sender's text is charged as a message is.

**Test.** `test_page_tables_that_do_not_fit_cost_their_programs_and_not_the_agent` in tests/memory/test_agents_size.py, and `SenderCharge`. On an emulated Linux 6.12 the tester's case exits 2, since its job waits for ever for a report from a worker that the agent killed. A copy whose job notices that death exits 0: the job is killed, and the agent lives.

**Cost, and what is left.** Such a job still fails under that limit, where Linux would charge the job itself. Without a cgroup limit nothing is killed.
