# An agent grew with every lock that was used

A model tester found this in 0.6.0.

**How it showed.** It grew by 160 bytes for each, from 9 to 43 MB, where a cap stopped it.

**Cause.** `WorkingSets` made an entry before it found that there were no lazy pages to forecast.

**Fix.** No entry is made for such work. Only the latest 4,096 locks are known without one.

**Test.** `test_an_agents_memory_levels_off_while_programs_use_ever_new_locks` in tests/memory/test_agents_size.py, a soak of 70,000 locks.

**Cost, and what is left.** No cost is known.
