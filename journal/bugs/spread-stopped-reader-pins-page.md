# A stopped spread worker keeps a segment's page

**Found by** a model tester. A worker read its standard input into a segment. Its master stopped it and copied the segment, and that copy waited until SIGCONT. 0.6.0 passes, since it opened such an input again by its path.

**Cause.** A short `read` went on to the kernel, and FUSE pins the buffer until it has an answer. A stopped stand-in gives none.

**Status.** Open. By the code, `io_submit` has it too.

**Test.** Both cases of `test_a_stopped_reader_holds_no_page_of_its_segment` in `spread.overtaking` are expected to fail.

**A fix that was undone.** Every read of an inherited file went the way of `readv` and of large reads, in which the runner stores the bytes once it has them. That ended the hang for such a file, but a model tester then got two wrong answers from short reads: [stores after a stop](spread-stopped-reader-stores-late.md), and [a shared offset that went too far](spread-faulting-read-skips.md) while a page was lost. So a short `read` goes to the kernel again. The exception is a process with threads whose worker has a forwarded input pipe, where the kernel [could give zeros](spread-dup2-reads-zeros.md).

**Untried.** Having the agent wake the stand-in to answer the calls that began before the stop. Its parent would see that as a continue.
