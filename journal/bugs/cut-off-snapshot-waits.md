# A snapshot or a restore on a cut-off node waited for ever

**Found by** us.

**Cause.** Only the search for an instant had a limit. The question to the directory before it had none, nor had reading the pieces, nor any step of a restore.

**Fix.** The command has one place where it waits for its agent. After `--wait` seconds of silence there, it asks whether the node has its lease, and fails if not. A restore now has that option too.
One that has already sent its commit says that it may still take effect.

**Test.** `test_a_snapshot_and_a_restore_give_up_on_a_node_that_is_cut_off` in `clients.snapshots`.

**Cost.** A command no longer outlasts a council's outage of over two minutes, unless it is told to.

**Rejected.** A plain time-out would fail a healthy snapshot whose writers take long. An agent that hangs up as its lease ends would fail one at every slow election.
