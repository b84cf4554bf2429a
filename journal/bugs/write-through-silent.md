# A store into a silent process was left out of its writer's release

Found by the model tester `pages`. A parent stored into its child's page with `process_vm_writev` and posted, and a crash lost that store.

**Cause.** The store made no fault and no call of the child's, so the release spared the page.

**Fix.** Every such store takes the lock of the target's memory map. A hook on that lock ends the target's silence if another process holds it in a call that can store. Reading still ends none.

**Test.** `test_a_silence_ends_without_a_call_that_enters_the_kernel`, by that call and by `/proc/PID/mem`.

**Cost.** One more hook while some process is watched.
