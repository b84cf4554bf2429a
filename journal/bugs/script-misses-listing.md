# Scripts could not open /proc/sysvipc

The shim made up those files inside `fopen`, which serves `ipcs` and `sed`. `cat`, `awk`, `grep`, a shell's redirection, Python and every static program got ENOENT, so a clean-up script found nothing to remove.

| Option | Verdict |
|---|---|
| Wrap `open` and its kin too | `stat`, `opendir` and globs would need the same, and every static program would stop at each `open`. Not built. |
| The agent rewrites plain files at intervals | A script would miss the object that it has just made. Not built. |
| **A FUSE file system that the agent serves** | Chosen. The shim's code is gone. |

A read from a file's start finds the reader's key space by its thread, and makes the calls that the shim made: `IPC_INFO`, then each slot's status, now 64 at a time. The listing behind `keyspan ls` was not used, since it does not
ask the nodes about ends and splits that would change `shm_nattch`.

`keyspan-enter` gets the FUSE connection from a socket of root's, and mounts it again in the program's namespace, where it ends with the job. A mount in the run folder would have outlived a crashed agent.

A reader at first waited for a shard that was out of reach even if it was killed. A read changes nothing, so a fatal signal now ends it. Any other waits, since Linux's files never give EINTR.
The kernel tells the server only of a request's first signal, so the agent looks at a signalled reader every 50 ms.

The tests are in `tests/clients/test_listings.py`. The static conformance suite no longer skips `statistics.resident_bytes_in_the_listing`.

## sendfile-finds-listing-empty
`sendfile` and `splice` read a FUSE file through the page cache, and stop at its size of 0 without asking the server. On Linux they fail, and Python's `shutil.copyfile` then falls back on `read`. Here it copied nothing.
With any other size, a program that seeks to the end, as `tail` does, would be misled instead.

So the file has two sizes. Its lookup gives the kernel a large one. Before each answer to `stat`, the server invalidates the status, and the kernel then passes on the size of 0 without caching it.
A splice now reaches the server as a read with no lock owner, and a seek to the end as a status request with a file handle. Both get EINVAL, as on Linux.

Each `stat` of these files now asks the agent, so the agent must look at a program's descriptor only with `AT_STATX_DONT_SYNC`. The warden's look at a transfer did not, and was changed.
