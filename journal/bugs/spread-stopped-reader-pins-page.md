# A stopped spread worker keeps a segment's page

**Now.** [Every forwarded file is a FUSE stream](../decisions/spread-streams.md), and a buffer in a segment goes through a copy in the shim. That fixed dynamic programs. A static one's `write`, and its `read` of a pipe, stayed open as `spread-static-reader-keeps-pages`.

**Fix.** The runner sees each request's system call. If a traced thread's buffer is in a segment, it ends the request with no effect, and the tracer takes the call through the shim. A visit runs no handler, so the tracer makes the copy's own call under the program's mask, as it does for a System V call. The shim then gives EINTR or a restart, by the flags of the handler that is due.

| Way to hear of a write | Cost |
|---|---|
| The filter reports every `write` and `writev` | 11 µs in place of 1, on the worker's own files too. Not built. |
| The runner sends the request back | Chosen. It reads the caller's mappings for each request, but only in a worker that has attached a segment through the tracer. `readv` no longer needs the filter. |

A long read asks for its pipe's capacity first. That is remembered across a restart, or a timer with a period under a round trip could starve the read.

**Tests.** `spread.static_buffers`.

**What is left.** Three kinds of call get no copy, and are [listed as differences](../../docs/spreading.md#differences-from-one-machine): a dynamic program's inline one, a `preadv2` or `pwritev2` at the file's own offset, and a static program's under a debugger.
The runner could send the first back too, if it read the mappings for every request of every worker, or remembered which addresses are libc's. The second needs its flags carried to the copy's call. The tracer cannot reach the third.

The rest of this page is about 0.7.0.

**Found by** a model tester. A worker read its standard input into a segment. Its master stopped it and copied the segment, and that copy waited until SIGCONT. 0.6.0 passes, since it opened such an input again by its path.

**Cause.** A short `read` went on to the kernel, and FUSE pins the buffer until it has an answer. A stopped stand-in gives none.

**Status.** Open. By the code, `io_submit` has it too.

**Test.** Both cases of `test_a_stopped_reader_holds_no_page_of_its_segment` in `spread.overtaking` are expected to fail.

**A fix that was undone.** Every read of an inherited file went the way of `readv` and of large reads, in which the runner stores the bytes once it has them. That ended the hang for such a file, but a model tester then got two wrong answers from short reads: [stores after a stop](spread-stopped-reader-stores-late.md), and [a shared offset that went too far](spread-faulting-read-skips.md) while a page was lost. So a short `read` goes to the kernel again. The exception is a process with threads whose worker has a forwarded input pipe, where the kernel [could give zeros](spread-dup2-reads-zeros.md).

**Untried.** Having the agent wake the stand-in to answer the calls that began before the stop. Its parent would see that as a continue.
