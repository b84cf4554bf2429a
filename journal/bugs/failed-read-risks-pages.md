# A read that fails leaves pages at risk

This bug is open.

## The problem

At the first fault of a `read` from a regular file, a node asks for the right to write [all that the file can fill](../decisions/proving-a-loops-writes.md). If the disk then fails, or the file shrinks, the node keeps rights to pages that it never wrote.
It gives them back at its next release, or within 200 ms. A crash before that makes them lost, although their saved copies are right. `keyspan recover restore-pages` brings those back.

The guarantees once excused this in a clause. It is an exception to what 0.5.0 promised, so it is now a known issue.

## Why it stays

The rights must come before the bytes, and only the bytes show that the read works. So an exact way must either take one page at a time, or read the bytes somewhere else first. Only the first of these was built.

| Way | Verdict |
|---|---|
| A right for each page | It is exact, and is what 0.5.0 did. Reloading a model took 25 to 50 times as long as loading it. |
| Read into a private buffer, and copy | It is exact for calls that the shim sees, but `fread` calls the kernel from inside libc. An [earlier buffer](../decisions/pages-pinned-for-io.md#cost) of that kind ran at about a quarter of the speed. |
| Prove only what is in the page cache | The file can still shrink, and the cache can be evicted. A direct read would get no proof. |
| Hold a short read's return until the rights are back | It leaves the time before the return, and the agent would have to stop every reading thread to see its result. |

## Test

`tests/clients/test_short_reads.py` empties the file while the first fault waits, and cuts the node off when the read has returned. Another node then cannot read the buffer's last page. The failure is not strict, since the 200 ms may pass first.

## The fix
A system call now gets no proof, so each page's right is taken only as the kernel stores to it. That deleted `rest_of_read`, and the BPF program's look at the file. `test_pages_that_a_short_read_left_alone_outlast_its_node` passes, and `test_a_read_proves_nothing` replaces the test of the fast path.

**Cost.** A `read` over saved pages waits once for each: about 3,100 waits for three reads of 4 MB, where there were under 385. A first fill is as fast as before. gfortran copies from its own buffer, so its reads are still proven.
