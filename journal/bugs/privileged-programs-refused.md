# Privileged programs lost their real user and their capabilities

The model tester clients found it. A set-user-ID program got EPERM when it signalled its user's process on another node, and a
program with `cap_ipc_owner` as a file capability got EACCES.

A socket tells only the effective ids with which it connected, and the rest is read from `/proc` later. A process could connect,
hand the socket to another, and exec a privileged program. So the agent believed nothing more of any such program.

Now the program proves that it is the one asking. Its requests carry a number made from the bytes at `AT_RANDOM`, which are new at
each exec and which no other process of its user can read. The agent reads them too. Without the proof the old rule holds.

We rejected looking for the socket among the program's descriptors, since it can be inherited. The first version covered only the
calls that go through a slot, and the test showed that `shmat` was still refused.

It costs a privileged program's thread, and each of its attachments, two reads in `/proc`.

Tests: `TestPrivilegedPrograms` in tests/clients/test_identities.py.
