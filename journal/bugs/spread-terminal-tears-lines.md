# Spread workers' lines were torn on a slow terminal

**Found by** a model tester. About 1% of the lines had another worker's inside.

**Cause.** A terminal keeps other writers out until a write returns, and the stand-in ended each write after 5 ms.

**Fix.** A write of up to 4 KB gets a second. It starts only if the terminal is ready, so a stopped terminal costs that wait once.

**Test.** `test_workers_lines_stay_whole_on_a_slow_terminal` in `spread.streams`. It passed without the fix until its records ended in newlines.

**Cost.** The worker's signals and other forwarded calls wait meanwhile.

**What is left.** A longer write or stall can still be torn. A helper process that sleeps in the write would be exact, and was not built.
