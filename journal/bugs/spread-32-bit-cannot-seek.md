# A 32-bit spread worker could not seek

**Now.** [Every forwarded file is now a FUSE stream](../decisions/spread-streams.md). Such calls are refused; see `spread.refusals`. The rest of this page is about 0.7.0.

**Found by** a model tester. `lseek` gave ESPIPE, so a header that the program rewrote landed at the file's end.

**Cause.** An inherited file is a stream to the worker's kernel, and the filter held only those 32-bit calls that concern pipes.

**Fix.** It also holds `lseek`, `_llseek`, and the reads and writes that name an offset.

**Test.** `test_a_32_bit_program_moves_about_in_its_output` in `spread.files` got ESPIPE without the fix.

**Cost.** Those calls pass the tracer, as a 64-bit program's do.

**What is left.** A second model tester found that a held 32-bit call can give EINTR, since a 32-bit `sigaction` gets no process traced. Writes did so before. We had held `mmap2` too, and undid that. `F_SETFL` is not held either. `spread-narrow-program-differs` lists these, and its expected failure shows only the last.
