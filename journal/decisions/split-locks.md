# A machine's own lock may not stand in for the cluster's

## Problem
Two workers guard a counter in a segment with a lock file in a local folder. On two machines they counted to 208 of 400 with `O_EXCL`, and 203 with `mkdir`, with status 0 and no message.
With a named semaphore beside a queue, in a program that imports `mmap`, 122 of 200 pairs of messages were torn. The same calls also make scratch files and folders, so a refusal needs evidence.

## Options
| Option | Verdict |
|---|---|
| Make such a lock one for the cluster | Programs read the holder's pid from the file, and remove stale ones. Another machine has no file to read. Not built. |
| Refuse any exclusive `open` or `rmdir` at a path that another sharer of the segment has used | Tried as a patch. It ends programs with a scratch file of a fixed name, and left the lock file behind, on which the machine's next user spun for ever. |
| Refuse only if two machines hold it at once | Every lock and unlock would cost a round trip, and a scratch folder overlaps too. Not built. |
| Give ENOLCK for a second lock on an empty file, beside another node's segment | 0.7.0 did. It refused locks that only one machine uses, and programs that ignored the error ran on. Removed. |
| **Refuse what is used as a lock, at one path, by two machines that share an object now** | Chosen. Weaker evidence gets a message. |

## The evidence
**It is used as a lock** (`host/shim/locks/lock_files`, `host/shim/locks/file_locks`):

| Use | Status 125 | Only a message |
|---|---|---|
| A file from `O_EXCL` or `link`, of at most 64 bytes, or a folder that never had an entry, which its maker removes | The process has tried to make it twice. | Once; or a file that is removed while open for reading and writing, except by Fortran |
| `flock`, `lockf` or `fcntl` on a file of at most 64 bytes | It is locked again, and its size is the same. | Any other lock on a local file, as before |
| A shared, writable mapping | The file has at most one page. | A larger one, which may be a cache |
| `mq_open`, and a named semaphore that is its machine's own | Always | A static program's semaphore, whose name the shim does not see |

A lock file is judged as it is removed, so a refused program leaves none. A library counts only if it imports a System V call or is Fortran's runtime, since MPI's libraries use one path on every machine on purpose. Any caller counts for file locks and named semaphores.

**Two machines share an object** (`host/shim/locks/split_locks`). That is one of a process's last 8 segments. For queues and semaphores, its first 8 sets and queues with a key count too.
A memo for the object and the path names the first machine and its latest user, and becomes fixed when a second asks. The second is refused if that user is alive, and the first at its next check.
The first version refused whenever the memo was fixed. But a job that had moved, or whose machine had restarted, would then be refused for as long as its segment lasted.

A named semaphore is now guessed to be its machine's own only if neither its maker's code nor the executable imports a System V call. None of the 200 pairs is torn.

## Cost
A lock is checked at its 1st, 2nd, 4th, 8th use and so on, for one round trip with each segment. A static program that uses System V stops at `mkdir`, `link` and exclusive opens, and after one of those at each removal.

## What stays
A folder with a pid file in it makes the calls of a scratch folder. A lock is also unseen if it is a symbolic link, if a script takes it, or if a lock file guards no segment.
A program that means such a lock for one machine, as for a GPU, is refused unless it sets `KEYSPAN_LOCKS=local`. A refused worker's peers may wait for it, as after any crash.

## Tests
`clients.split_locks` has each lock, and the right programs that look like them.
