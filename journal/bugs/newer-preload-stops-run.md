# `keyspan run` does not start beside a preloaded tool that needs a newer libstdc++

**Found by** the model tester `b6-first`, with a stand-in for such a tool. It came with [our own fix](suite-libraries-stop-run.md). **Open.**

**Cause.** `keyspan` now takes the system's libstdc++, but the caller's `LD_PRELOAD` is still loaded into it, and finds that one too old.

**Why the fix stays.** An old runtime in `LD_LIBRARY_PATH` is what a legacy suite has, and needs no preload. Both failures are loud. A static `keyspan` would cure both, and was not tried: Debian has no static spdlog or fmt.

**Way round.** `keyspan run -- env LD_PRELOAD=TOOL PROGRAM`.

**Test.** `test_a_preloaded_tool_may_need_its_suites_newer_runtime` is expected to fail.
