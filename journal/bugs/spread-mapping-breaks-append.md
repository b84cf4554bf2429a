# An append after a mapping exceeded a small file's size limit

**Now.** [Every forwarded file is now a FUSE stream](../decisions/spread-streams.md). Nothing moves a file's end for a mapping, so this is fixed. The rest of this page is about 0.7.0.

**Found by** a model tester, in [the fix for mappings of grown files](spread-new-mapping-has-old-size.md).

**Cause.** That fix leaves the kernel's size at 2^62 until a read comes short or `fstat` is called. The kernel checks an append against that size. `io_submit` did the same.

**Fix.** Once a file's end has been moved like that, the runner has the kernel fetch its size before each append through a descriptor that was opened again. A FUSE server cannot lower a size by a notice, so a thread of the runner's calls `statx`. That thread keeps no descriptor: if it kept the device, a killed runner would wait for itself.

**Test.** All four cases of `test_an_append_after_a_mapping_or_a_submission_stays_within_its_limit` in `spread.bulk` gave EFBIG without the fix.

**Cost.** A thread and a round trip for each such append. No other call changes.

**What is left.** Another thread or child can move the end again between the `statx` and the append, or make the kernel discard the answer by a write of its own. `test_an_append_during_a_mapping_stays_within_its_limit` in `spread.differences` is expected to fail.

**Untried.** A `statx` at the mapping, in place of moving the end. The kernel discards an answer that crosses a write, which would bring the SIGBUS back.
