# A lock in or on a local file was silently one for each machine

A known limit, scripted by the model tester `leads`. A counter in a segment, guarded by a mutex in a mapped file or by `flock`, ended
at about 320 of 600 with no message. Only locks initialised in `/dev/shm` were noticed.

## Fix
Such a lock cannot become one for the cluster: each machine has another file, and most such locks guard just that file. So it fails loudly
in a process that has another node's segment.

| Lock | Result |
|---|---|
| Initialised in any mapped file | ENOTSUP, or status 125 if the segment comes later |
| `flock`, `lockf` or `fcntl` that waits for an exclusive lock on a local file | A message |
| The same again, on a file that is still empty | ENOLCK too: that lock guards something else |

Refusing every file lock was rejected, since logs, caches and databases lock their own data. So was refusing the first lock on an empty
file, which is how a program starts to write a new one.

The last tests of `clients.named_semaphores` show it, for dynamic and static programs.

## Cost, and what is left
A `statx` for each such lock, and a stop in a static program. A program with a lock in a mapped file that guards no segment must now set
`KEYSPAN_LOCKS=local`. A program that ignores the error, or whose lock file has contents, still runs on after the message.

## Two more kinds get the message
One is a tried lock on a whole file or its first byte. The other is any file that a static program maps shared and writable, since its locks pass no wrapper. The tests of
tried locks and of locks made unseen failed before. A static program now stops at each tried lock.

Neither is refused. HDF5 tries a lock on a file that it has just truncated, and most mapped files hold only data.

A dynamic program's hand-made or zeroed lock in a mapped file is still silent. Taking it is a plain store, so nothing tells it from the files that MPI libraries and Java map.
A message for every such mapping would come from every rank of every job.

The model tester `b-clients` found that each of a static SQLite's locks then took two visits of the shim, 280 µs. The tracer now reads the lock first, and visits only for one that may be a mutex.
It also found that every Java program got the message, for the one lock that the JVM tries on a file of its own. A tried lock now counts from its second use
(`test_a_lock_that_is_tried_once_earns_none`).

## One path on two machines gets it too
If two machines share a segment, and each maps its own file at one path, then on one machine they would have shared that memory. A [memo](../decisions/one-key-for-one-path.md) for the segment and the path holds the first
machine's device, and a process with another device gets the message (`test_two_machines_that_map_one_path_beside_one_segment_earn_a_message`).

It is not refused, since the file may be a cache for each machine. Java's file is named by a pid, which is unique in the cluster. But PMIx, as far as we know, names its files by job and step alone, so only mappings by the executable, or by a library that imports `shmat`, count
(`test_a_library_may_map_one_path_on_every_machine`). Each pair of a process's last 8 segments and last 16 files costs one round trip.

Still silent are files at different paths, and `O_EXCL` lock files, which look like any temporary file.

## Since 0.7.0
A lock that two machines are seen to have at one path now [ends the program](../decisions/split-locks.md), and that includes lock files and folders. It replaces the ENOLCK above.

What is still silent looks exactly like a correct job's own files on each machine, such as a scratch folder, a script's guard for its machine, or a cache. No call shows which is meant, so a refusal would end those jobs, and no fix is left to try.
