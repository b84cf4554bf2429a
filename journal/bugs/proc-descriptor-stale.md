# An open /proc/PID of another node said "alive" for ever

The model tester clients found it. A watchdog that kept `/proc/PID/stat` or `/proc/PID` open still read state S after the death,
where Linux gives ESRCH. The descriptor is of a plain copy, which was renewed only when a path was looked up.

## The first fix, in the shim

A read from the start of a copy, and a look at an entry of a held folder, asked the process's node again.
The new copy takes the descriptor's number, so the rest of the text is of the same moment. Programs hold these descriptors to be
safe from the reuse of pids, so each copy carries its process's time of birth as its time of access, and another birth gives ESRCH.

Our first version missed static programs that make no System V call: the tracer did not look at their reads.

Opening and reading a file now takes two round trips instead of one. A program that has looked at another node's process pays one
or two system calls more for each `read`, and a static one a `readlink` in the tracer.

A second pass added `readv` and its kin, streams from `fdopen`, and descriptors that come across an exec. For the last, the shim lists
its descriptors as each program starts, which costs four system calls and a `readlink` for each.

Still stale: libc's own `stdin`, which reads where the shim cannot see; a static program's calls other than `read`;
and a `comm`, `cmdline` or `statm` that came over a socket. Only a file system that asks at each read would end them all.

A dynamic program's `sendfile` and `splice` now give EINVAL, as Linux does for these files.

We weighed a private memfd for each `open`, rewritten in place, which would keep offsets together. It would not mend `stdin`. Writing it counts against the program's
`RLIMIT_FSIZE`, and fails after a change of user. So it was not built.

## The fix that ended it

The copies are now [a FUSE file system](../decisions/copies-of-proc.md), and all of the above is gone, except the look at an entry of a held folder.

Tests: those about open entries and descriptors in tests/clients/test_identities.py.
