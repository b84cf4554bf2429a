# A file on NFS did not follow the semaphores

**Found by** a model's study of the known issues. Two workers added to one open file in turn, and it ended with 20 of 40 additions, status 0 and no message.

**Cause.** Each machine caches the file, and no System V call flushed or checked that cache.

**Fix.** [Releases flush, and takes check](../decisions/network-files.md).

**Tests.** `clients.network_files`, and `tests/release/test_nfs.py`.
