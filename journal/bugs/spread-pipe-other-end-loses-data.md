# A spread worker's write to the other end of its input went nowhere

**Now.** [Every forwarded file is now a FUSE stream](../decisions/spread-streams.md). The stand-in opens either end of the real pipe, which fixes this and its mirror image. The rest of this page is about 0.7.0.

**Found by** a model tester, with `echo token > /dev/fd/N` for a pipe that the worker had only for reading.

**Cause.** The `open` gives the local pipe that only shows readiness. The stand-in has just one end of the real one.

**Fix.** It ends the silent loss, and does not make the write work. Writes are now held for inputs too, and one to the other end gives EOPNOTSUPP. So do `vmsplice`, `splice`, `tee` and `sendfile`, in either direction. That difference is part of `spread-file-lacks-calls`.

**Test.** Without the fix, `test_a_write_to_the_other_end_of_an_input_is_refused` in `spread.pipes` saw every call succeed on an empty pipe, and hung on a readable one. The tester's script still differs from the bare kernel, now by an error.

**Cost.** A worker whose only forwarded files are inputs and fast outputs now has its writes held too. The manual gives about 20 µs for a held call; this case was not timed.

**Rejected.** The stand-in could open the real end for each write. But a reader could see the end of the file between the worker's `open` and its write, which is a silent loss again. A read-only mode on the local pipe would not bind root.

**What is left.** `spread-output-cannot-be-read` is the mirror image: a `read` of an output that was opened for reading goes to the local pipe. It waits, or by the code gets the mark's zeros if the pipe is full. Refusing it means holding every `read` of nearly every worker, and that was not built.
