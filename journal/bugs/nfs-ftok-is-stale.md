# `ftok` on NFS gave the key of a file that had been replaced

**Found by** a model tester.

**How it showed.** A master moved its key file or its folder aside and made a new one. A worker on another node got the old key, or ESTALE, for up to a minute.

**Cause.** `ftok` forced fresh attributes, but found the file through the client's cached names.

**Fix.** It first reads each folder on the path from the server, whereupon the client forgets names that have changed.

**Test.** `test_a_name_that_its_server_has_given_to_another_file` in `clients.key_paths`. It uses a FUSE server that caches as NFS does. The tester's case, with real NFS on an emulated Linux 6.12, exits 0.

**Cost.** Two system calls for each name in the path. On NFS, one of them is a round trip to the server.
