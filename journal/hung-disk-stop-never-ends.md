# An agent whose disk hung never ended

**Found by** the model tester `t3-ops`. A voter's shards moved in 2 s, but after SIGTERM its agent stayed, and logged nothing. 0.4.0's unit killed it after ten minutes; the present one has no limit.

**Cause.** The agent's end waits for the thread that writes the council's log, and the watchdog had ended first.

**Fix.** The watchdog outlives the agent. So any hang in its end is logged, and aborts it after ten leases.

**Test.** The part `on_a_hung_disk` of `test_a_stop_waits_while_bytes_move_and_fails_when_none_do` in tests/cli/test_leaving.py.

**Cost.** Such a stop takes 30 s, and counts as failed.

**Left alone.** On a frozen file system the kernel lets no signal end the writer, so the process stays until the thaw.
