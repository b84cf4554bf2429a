# A stopped sleeper slept on after its handler

**Found by** a model tester, in the fix that dates a stop. No release has it.

**How it showed.** A sleeper was stopped just before a post, which went to another. It then got a handled SIGTERM and SIGCONT, as from `kill %1`. The handler ran, and the call slept on.

**Cause.** Its refused claim made the agent ask for the call again. The thread stopped on its way back into the shim, which did not look at whether a handler had run there.

**Fix.** Whenever the agent asks for a call again, a handler that has run since the last try ends its sleep.

**Test.** `test_a_sleeper_that_was_stopped_in_a_cut_takes_nothing_later` now ends with that signal.

**Cost.** None that we know of.

**Not changed.** With SIGCONT alone, such a `semop` [starts again](stopped-semop-restarts.md), where Linux gives EINTR.
