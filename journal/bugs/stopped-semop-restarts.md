# A `semop` that is stopped just before a post starts again

We noticed it while fixing [its handler's case](stopped-sleeper-misses-signal.md).

**How it shows.** A sleeper gets SIGSTOP from outside Keyspan, and a post reaches the home before the news of that stop. The post is left for others, as it should be. But after SIGCONT the call starts again.
A cut and a delay of 60 ms each showed it. With a `GETNCNT` first, both gave EINTR. The bare kernel gave EINTR 20 times of 20.

**Cause.** The home refuses a stopped thread's claim unless the post surely came first. That date errs early on purpose, so a refusal does not show that the stop came first. The call is then treated as one that had not begun, which no other call's result can contradict.

**What was tried.** We had the home give EINTR to a withdrawn `semop` whose offer had followed a change, and the agent look for a stop as the call ends. The expected failure passed.
But when the sleeper's agent stalled, and the stop came after the post had returned, the call gave EINTR where Linux gives 0. Any program can tell that this is wrong, and many end on EINTR, so it was undone. By reading, a wall clock that is behind would do the same.

**Untried.** A claim could also carry the latest possible date of the stop, and give EINTR when that is before the post. It would settle a brief cut, but neither a stall nor a stop within one hop of the post.
An exact answer needs every post to wait for its sleeper's node, as it does for a counted sleeper. A crashed sleeper would then hold up its posters until its expulsion.

**Tests.** In `clients.overtaken_calls`, `test_a_semop_that_was_stopped_just_after_a_post_succeeds` caught the attempt.

**No longer a known issue.** What is left is not fixed, and is now in [the reference](../../docs/reference.md). See [the verdict](../decisions/refuting-known-issues.md), which also names the test of what holds.
