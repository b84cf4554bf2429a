# A profile blamed slow sends on a full queue

**How it showed.** Under a long network delay, `keyspan profile` said "The queue is full" of a queue that never held more than a few bytes.

**Cause.** The agent [guesses from a call's length](../decisions/explaining-a-job.md) whether it slept. Any call of over 40 ms counts as a sleep, and so does one of a millisecond until the node has learnt what calls take. The advice took a sleep in `msgsnd` as proof of a full queue.

**Fix.** The profile already lists the objects, to learn their keys. A listing now also says which queues are at least half full, and only those are called full. Of another, the profile says that it had room whenever it looked.
A profiled run lists again, ever more rarely, while sends seem to sleep on a queue that it has not seen fill.

**Tests.** `test_a_full_queue_is_named` and `test_sends_that_are_only_slow_are_not_blamed_on_a_full_queue` in tests/cli/test_job_profile.py.

**Left.** Such slow calls are still listed among the sleeps.
