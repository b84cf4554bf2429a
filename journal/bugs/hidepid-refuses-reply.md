# Under hidepid, a reply to another node's signal gave EPERM

Found by the model tester `t-clients`, in [an earlier fix](kill-hits-other-node.md). With `hidepid=1`, three in four `kill`s of a process that had just signalled
the caller were refused, with a false message that the node had run out of pids.

**Cause.** The [relay](sender-in-proc.md) bears the sender's pid, and its `stat` file gave EPERM. That counted as a task of this node.

**Fix.** It counts as none, as ENOENT does under `hidepid=2`. A listing of `/proc` still shows this node's hidden processes.

**Test.** `test_hidepid_does_not_keep_a_reply_from_a_sender`.

**Cost.** On a node that has outgrown its range, a signal for a shared pid goes to the other node if `hidepid` hides the one here.
