# Newer advice removed nothing, or never returned

Found by the model tester `pages`.

## How it showed
`process_madvise(MADV_REMOVE)` succeeded, and pages on other nodes kept their data. `MADV_GUARD_INSTALL` on a page that had been read did not return.

## Cause
Since Linux 6.13, `process_madvise` takes any advice for the caller's own memory, and neither the shim nor the tracer saw that call. And the shim passed on advice that it did not know.
The tester inferred that a guard and a write-protect marker keep displacing each other; that was not checked.

## Fix
`process_madvise` first asks the kernel with no ranges, which checks the process, the advice and the flags, and then treats each range as `madvise` does. Advice newer than `MADV_DONTNEED_LOCKED` gives EINVAL on a segment,
as from an older kernel, so the next new advice is refused too.

## Test and cost
`memory.advice`. It costs nothing.
