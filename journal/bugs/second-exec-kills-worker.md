# A worker that a threaded launcher started was killed in its call

Found by the model tester `clients`: 18 workers of 18 died in `msgrcv`, with no fault.

**Cause.** The agent told an `exec` by the end of the old memory. A launcher that makes no call is never heard from, and this kernel keeps a threaded program's memory for up to 50 ms after its `exec`.
That late end was taken for a further `exec`, which aborts the process's calls.

**Fix.** A BPF program reads the kernel's own count of `exec`s whenever a thread first calls. So each `exec` is reported before the new program is served, and the agent then watches the right memory.

**Test.** `test_the_late_end_of_a_launchers_memory_is_not_taken_for_an_exec`, which keeps the old memory with a `CLONE_VM` child, and so needs no timing.

**Cost.** One BPF run for each thread's first call.
