# A spread worker's failed `splice` lost its bytes

**Now.** [Every forwarded file is now a FUSE stream](../decisions/spread-streams.md). A `splice` from the worker's own pipe is the kernel's, which keeps what it could not write. One from a forwarded file is refused, and takes nothing. The rest of this page is about 0.7.0.

**Found by** reading. With a limit of 5,000 bytes on its file, a worker's splices emptied a pipe of 30,000.

**Cause.** The runner read the pipe and then wrote. Linux keeps the pipe locked, and takes only what it has written.

**Fix.** The runner waits for input without taking it, and then asks the sink how much it is sure to take. For a file, that is what the caller's limit allows and `fallocate` has set aside. If the write fails all the same, the stand-in keeps the bytes for the worker's next reads.

**Test.** `test_a_splice_leaves_what_it_cannot_write` and the next two in `spread.pipes`.

**Cost.** Two more round trips, and a file can keep some room beyond its end. A splice from the worker's own pipe to its log now goes this way too, so that [the runner cannot wait for itself](spread-pipe-comes-late.md), and so shares what is left.

**What is left.** After a failure that `fallocate` does not foresee, the pipe's other readers miss the bytes, and so does everyone if the pipe is the worker's own. A pipe cannot take bytes back at its front, and no unprivileged call holds its lock across a round trip.
We did not build the other order, which is to peek, write and then take: two readers of one pipe would both write the same record, with no failure at all.

## Both ends forwarded
The stand-in now makes such a `splice` itself, so it is the kernel's own, and is no longer limited to 4 KB. The tests are `test_a_splice_that_fails_between_forwarded_files_takes_nothing` and the next.

**Verdict on the rest.** With the pipe in one kernel and the file in another, one step must come first. Taking first loses bytes if the write fails, and writing first doubles them if another reader gets in between. Only keeping the pipe's other readers out would be exact, and they may be outside Keyspan.
