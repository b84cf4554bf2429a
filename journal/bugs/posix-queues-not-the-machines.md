# POSIX queues had neither their machine's limits nor its names

**Found by** the model tester `t4-clients`. Where a site had raised `fs.mqueue.msg_max`, `mq_open` gave EINVAL under Keyspan. And a process outside Keyspan that opened the same name got another queue.

**Cause.** Programs run in a sealed IPC namespace, so that a call that escapes the shim cannot make a private object. Linux keeps POSIX queues and their limits in that same namespace.

**Fix.** A new namespace gets the limits of the one that it was made from. A later change takes a restart of the agent. The test is `test_posix_queues_have_the_machines_limits`. **Cost.** None.

**What stays** is `posix-queues-not-the-machines`: the names. Linux cannot share one half of that namespace. Giving up the seal would let an escaped System V call silently split a job, which is worse.
Opening each queue through a mount of the machine's `mqueue` file system was not tried. It would need a wrapper and a traced call, and cannot set a new queue's attributes.
