# A listing of `/proc` missed other nodes' processes

**Found by** a model tester. A master that scanned `/proc` for its workers took those on other nodes for dead, with no message.

**Cause.** Each node has its own pid namespace.

**Before.** A listing gained the pids that the program's arguments name, and for a search by parent [their children](spread-children-unseen.md). The common tools [say when they have missed one](lookups-miss-other-nodes.md).
A full listing for everyone would let a clean-up script's `pkill worker` end that user's workers on every machine.

**Fix.** A process that has made a get with a key takes part in a job, and a clean-up script makes none. So that process, and its children until they exec, list their key space's processes on all nodes
(`host/shim/proc/space_listing`, `host/agent/space_census`). Refusing such a listing with EACCES was the other option, but it would end programs that can be served.

A missing process is news of its death. So the listing waits for a silent node until it is back or expelled, and each node answers only once its ends are committed. The folder's own position holds the last pid that was given, so threads and `rewinddir` need no state in the shim.

**Cost.** Each such listing asks every node, though a node's simultaneous listings share a round. Each file that is then read costs a round trip. A static program now stops at each `getdents64`.

**Left.** `nftw` and `fts` of `/proc`, and a program with its own seccomp filter, see only their node. Another node's zombies are left out.

**Tests.** `clients.space_listings`.
