# LeakSanitizer fails in two more cases

**Found by** the model tester `b6-shim`, in [the fix for a first inline call's EINTR](first-inline-call-eintr.md). They are a handler that was set only for a moment, and an inline call that never runs. **Open**, as part of [`leak-sanitizer-fails-with-handler`](leak-sanitizer-fails-with-handler.md).

**Cause.** The tracer now attaches when the handler is set, and no longer at the first inline call under it.

**Why the fix stays.** A false EINTR can make a job drop a lock in silence. This failure is loud, comes only in a debugging build, and has a way round.

The same tester showed that one of that fix's tests could not fail: `TracerPid` is always 0 inside a node. It now looks from outside.
