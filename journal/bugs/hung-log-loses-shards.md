# A hung log turned one crash into two

A model tester found this in 0.6.0.

**How it showed.** The disk under the leader's standard error was frozen, and another node crashed. Shards were lost.

**Cause.** The agent wrote its log on its loop. A healthy agent logs nothing, so the hung disk did no harm until the leader logged the crash. It then stopped at the same instant as the other node, before any repair.

**Fix.** A thread of its own writes the log. A caller waits for it for at most 20 ms in each second, so a healthy log is still complete after a crash. Beyond 1 MB of backlog, lines are counted and dropped. The asynchronous logger of spdlog did not suit: it loses the last lines at a crash, and joins its thread at exit.

**What failed.** At first the thread was never joined. It could outlive the first thread, so the agent showed as a zombie while it still held its cgroup, and `guards.short_drains` failed. It is now joined unless it hangs.

**Test.** `tests/cli/test_hung_log.py` gives each voter a full pipe as its log. It fails on 0.6.0.

**Cost.** One thread, and two switches for each line.
