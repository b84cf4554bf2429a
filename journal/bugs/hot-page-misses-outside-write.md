# A thread at a hot page missed a write to its own memory

Variables [travel again](../decisions/threads-and-variables-at-hot-pages.md), for as long as that cannot be seen. The test below still applies.

**Found** in 0.4.0's manual, which stated it as a limit.

**How it showed.** One process wrote another's variable with `process_vm_writev`, and then raised a flag in a hot page. The other saw the flag, and then loaded the variable's old value. A trial with no fault met it within seconds.

**Cause.** A remote execution took copies of the private words that it would load, on the grounds that nothing could change them while the only thread stood still.

**Fix.** Only words in a mapping that cannot be written travel. The execution stops at a load of any other, and the thread makes it itself.

**Test.** `test_a_remote_exec_sees_what_another_process_wrote_to_its_private_memory` in `memory.pinned`. The ring of `test_a_critical_section_takes_one_remote_exec` now has a constant size.

**Cost.** A critical section takes one more round trip for each load of a variable between its accesses to the page. A loop that waits while it reloads a variable can no longer be parked, and so fetches the page.

**Rejected.** Comparing the words afterwards: the execution's stores have been made by then.
