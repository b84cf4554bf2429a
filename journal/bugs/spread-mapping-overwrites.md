# A spread worker's mapping undid other processes' writes

**Found by** a model tester. Three workers each opened `/dev/stdout` for update, mapped it and filled their own slot. All gave status 0, and only the last slot survived.

**Cause.** Shared mappings were refused only if an inherited file was open for both reading and writing. A file that was opened again that way was mapped in the worker's own page cache, and whole stale pages were written back.

**Fix.** The filter holds each `mmap` of a file, and the runner refuses a shared one that could take stores. The shim then maps the real file if that is on this machine. Elsewhere the call fails, which `spread-file-lacks-calls` lists.

**Test.** `test_a_mapping_of_a_file_that_is_opened_again_undoes_no_write` in `spread.bulk` lost the master's byte without the fix.

**Cost.** Each `mmap` of any file passes the tracer, in a worker that has a forwarded regular file. It was not timed.

**Rejected.** FUSE can refuse shared mappings only for a whole mount. That would have failed static programs that map their input to read it. Refusing the `open` would have failed `fopen("/dev/stdout", "w+")`.
