# After an append, a spread worker's offset is not at its record

**Now.** [Every forwarded file is now a FUSE stream](../decisions/spread-streams.md). The stand-in opens the file again, and has its offset, so this is fixed. The rest of this page is about 0.7.0.

**Found by** a model tester, whose worker appended to `/dev/stdout` and noted `ftell` in an index.

**Cause.** A forwarded file that is opened again has its offset in the worker's kernel. That takes it from the last size that it knows of, while the stand-in appends at the true end.

**Untried.** Making such a file a stream, as an inherited one is. The runner would have to find the stand-in's descriptor for a held call, and knows only the inode.

**Test.** `test_an_append_to_a_log_that_is_opened_again_ends_at_its_end` in `spread.differences` is expected to fail.
