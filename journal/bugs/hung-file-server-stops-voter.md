# A hung file server can stop a voter that joins

**How it showed.** On crowded cores, `cli.frozen_disk` waited in vain for the agent to give up its last write. A copy of the test did so in 7 runs of 32, in which the agent hung just after its admission, and was expelled.

**Cause.** The test keeps the council's log on a FUSE server that has stopped answering. The reaper starts with a copy of the agent's descriptors, and closes them. FUSE flushes a file at every close, as NFS does, so if the log
was already open, the reaper waited in `fuse_flush`, and the agent for the reaper. A local file system does not flush there. To the cluster this is one node's crash, so no data is at risk.

**Still open.** The log's writer needs a table of descriptors of its own. That changes the code that makes votes durable, and was not built. Only FUSE was tried.

**Tests.** `test_it_can_start_a_new_warden` in tests/cli/test_frozen_disk.py is expected to fail. The test of a stop, which is about another issue, now pauses the file server until the node serves.
