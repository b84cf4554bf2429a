# A read that gave nothing put its buffers at risk

**Found by** a model tester.

**How it showed.** A direct `preadv` at the end of a file, into buffers in descending order, returned 0. A crash then lost their pages.

**Cause.** The shim reads such lists into a private buffer. It first tried every page with a write fault, to learn whether the kernel would give EFAULT.

**Fix.** It tries nothing first. If the copy out fails, it puts the file's position back and lets the kernel make the call.

**Test.** `test_a_direct_read_out_of_order_at_the_end_of_a_file_asks_for_no_page` in `clients.short_reads`.

**Cost.** On a FUSE file that cannot seek, such a read into a buffer that may not be written gives EFAULT after it has taken the data.
