# An agent whose disk hung never ended

**Found by** the model tester `t3-ops`. A voter's shards moved in 2 s, but after SIGTERM its agent stayed, and logged nothing. 0.4.0's unit killed it after ten minutes; the present one has no limit.

**Cause.** The agent's end waited for the thread that writes the council's log.

**What failed.** The first fix let the watchdog abort the agent after ten leases. A sound stop then took 30 s and counted as a crash. On a frozen file system the abort itself waited for the writer, with the agent's port still open.

**Fix.** The agent waits 3 s for its last write, logs that it gives it up, closes everything else and exits with its usual status. To the log this is a crash, which it allows for. The writer keeps the folder's lock, so no
later agent shares the log with it.

**Test.** The part `on_a_hung_disk` of `test_a_stop_waits_while_bytes_move_and_fails_when_none_do` in tests/cli/test_leaving.py.

**Cost.** Such a stop takes 3 s longer.

**Still open: `frozen-disk-keeps-process`.** Where no signal ends the write, as after `fsfreeze`, the kernel keeps the process until the disk answers. Its programs have ended, its pages are saved and its peers go on,
but `systemctl stop` waits, and the tester's script still fails in that variant. tests/cli/test_frozen_disk.py is expected to fail.
Only a writer in a process of its own would end it. That was not built: such a writer outlives a killed agent with the folder's lock, so every quick restart would race with it, and no agent could start before the thaw anyway.
