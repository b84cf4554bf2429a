# A spread worker that wrote from a mapping of its input hung for ever

**Found by** a model tester, with `php` copying its standard input, after [a worker's own files were forwarded](spread-imitated-its-files.md). SIGKILL did not end it.

**Cause.** The runner's one thread copied the call's buffer, and so waited for a page of the FUSE file that it serves itself.

**Fix.** Another thread copies the buffers. So a buffer that waits for a segment's page no longer holds up signals either.

**Test.** `test_a_workers_buffers_may_be_untouched_mappings_of_its_input` in `spread.files`.

**Cost.** A thread for each runner, and two more wake-ups for each read or write.

**What is left,** by reading. The runner's first thread still reads and writes a splice's offset and an `ioctl`'s number. It would hang if one of those lay in an untouched mapping of a forwarded file.
