# `keyspan run` failed under another `keyspan run`

It exited with 125 and `cannot mount /run/keyspan/copies/: Device or resource busy`. No release had the bug.

Since [the copies of /proc](../decisions/copies-of-proc.md) became a FUSE file system, every run mounts them. An inner run inherits
the outer one's mount, and the kernel gives EBUSY for a file system that is already at that very place. The run now accepts that.

Two fault tests showed it as programs that outlived their node's expulsion, so we first suspected the council and the killing of cgroups.
The logs showed that no node had been expelled. Both tests start their writer with an inner run, and without its traffic
no node missed the one behind the firewall.

Tests: `test_a_worker_may_itself_call_keyspan_run` in tests/spread/test_ordinary.py, and the two about hearing of an expulsion
in tests/faults/firewalls_test.py.
