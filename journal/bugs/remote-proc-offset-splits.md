# Commands did not share the offset of another node's /proc file

Found by the model tester `t-clients`, in [an earlier fix](proc-descriptor-stale.md). `{ (read a); read b; } </proc/PID/status` gave `b` the rest of the first line.

**Cause.** A read from the start put a newer copy under the reader's descriptor alone, and so moved no other holder's offset.

**Fix.** A process that has inherited the file reads it the first time as it was opened, as in 0.4.0, after asking whether its process lives.

**Cost, and what is left.** That first text is as old as the `open`: `test_the_first_read_of_an_inherited_descriptor_is_fresh` is expected to fail. Offsets still part
after a rewind, or when the opener reads first beside an earlier child or `dup`. A private copy for each `open`, rewritten in place, would end all three. We did not try it:
the shim and the tracer know a copy by its path.

The same tester saw `cp` refuse such a file, as it did in 0.4.0: each look made a new copy, so `stat` and `fstat` gave two inodes. For libc's callers the number now comes from the path.

**Tests.** `test_commands_that_share_a_descriptor_share_its_offset` and `test_an_entry_can_be_copied`.

**Since then** the copies have become [a FUSE file system](../decisions/copies-of-proc.md), which ended all three.
