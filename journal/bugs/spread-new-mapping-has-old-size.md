# A new mapping of a forwarded file ended where the file once had

**Found by** a model tester. The master appended to a worker's input and told it the length. The worker mapped that much, and got SIGBUS.

**Cause.** The worker's kernel checks a fault against the size from the last `fstat`, and `mmap` does not ask again.

**Fix.** At a [held `mmap`](spread-mapping-overwrites.md), the runner asks for the real size. If the file has grown, it moves the kernel's end out of the way. A short read then sets it right, so a page past the end still gives SIGBUS.

**Test.** `test_a_new_mapping_has_all_of_a_file_that_has_grown` in `spread.bulk` died of SIGBUS too early without the fix.

**Cost.** A round trip for each `mmap` of a forwarded file.

**What failed.** A FUSE notice that stored no bytes at the true end left the size as it was. Storing the last byte was not tried: that locks a page, which may be waiting for the runner itself.
