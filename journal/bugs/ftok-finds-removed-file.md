# `ftok` found a file that had been removed

This is narrowed. A model tester found it in [the fix for files that only the master has](key-file-only-on-master.md).

**How it showed.** An earlier run left its key file on node 0. The next run, on node 1, removed that path and polled `ftok` until its server had made the file. It got a key at once.

**Cause.** `rm` removes only its own machine's file, and `ftok` now asks the machine that used the path before.

**Fix.** Each `ftok` of a local file records its owner under the path. If that user or root then tries to remove the path where it is missing, the record says so, and no machine borrows the key until the next such `ftok`.
No file is touched. So a removal that is counted wrongly gives ENOENT, as 0.6.0 did, and a message.

**Tests.** Three in `clients.key_paths`, from `test_a_removed_file_has_no_key_though_another_machine_used_its_own` on. Each failed without the fix.

**Cost.** One more call for each `ftok` of a local path, and one more expendable memo for each path. On a busy machine a repeated `ftok` went from about 110 µs to 180. In a program that imports `ftok`, an `unlink` of a missing local file went from 10 µs to 170, and now waits through a fault. So does `rm -f` of one, which went from 2.5 ms to 5.

## What is left

This is still `ftok-finds-removed-file`. The expected failure shows the first case.

| The removal | Why it is not counted |
|---|---|
| is by a pattern, follows `test -e`, or takes the whole folder | No call names the file, so no fix is possible short of sharing the folder. |
| is by an interpreter, a library or a static program | Every program would pay a round trip for each file that it does not find, and wait through faults there. |
| succeeds, on a copy that was never passed to `ftok` | `rm -r` would pay that for every file. |
| is under the program's own seccomp filter, or on a handler's own stack | The look could kill the program. |

**Why the first fix stays.** Without it, workers on other machines silently shared the key -1, which is worse and more common.
