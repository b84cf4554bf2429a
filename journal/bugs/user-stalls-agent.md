# A user could stop an agent by passing it a file

**Found by** a model [reading the agent's guards](../decisions/guarding-the-agent.md), before 0.4.0. The pipe was found while fixing it.

**How it showed.** A user sent the pager a FUSE file whose server never answers a close. The agent's one thread waited there, past its lease, so the node was expelled and everybody's programs were killed.

The same kind needs no FUSE. The last close of a pipe takes its lock, which a write from a buffer that never arrives can hold. Sent to any of the four sockets that users reach, read or unread, such a pipe stopped the agent too.

**Cause.** The agent closed what users sent it. It relied on a timer's signal to cut the wait short, and these two waits ignore signals.

**Fix.** The agent's thread never lets go of a user's file last, and never has one in its table whose every close can wait.

- A packet that brings descriptors is only peeked at. Its connection is shut, and the doorbell is replaced by a new one.
- The pager must take a userfaultfd. A BPF program, attached to nothing, first checks that the packet has one file, with no `flush` method.
- A socket that still holds descriptors, and a file that the pager did not want, go to a thread that closes them. They wait for it in a socket, so that they use no descriptors while it is stuck.

**Tests.** In `tests/guards/test_stalls.py`: `test_a_file_whose_close_never_returns_stalls_nobody_else`, which was an expected failure, and `test_files_whose_last_close_never_returns`.

**Cost.** One more BPF program to load at the start, and a read of `/proc/self/fdinfo` as each connection ends. While that thread is stuck, an agent that ends stays a zombie, though its ports are free.

| Other way | Why not |
|---|---|
| `SO_PASSRIGHTS` | it needs Linux 6.16, and cannot serve the pager |
| close FUSE files on the other thread too | each would stay in the agent's table until its turn, and init and the anchor would have to close it |
| fetch the userfaultfd with `pidfd_getfd` | the program can put another file under that number after any check |

## Repeated stalls

A user who [held a segment file's lock](user-keeps-a-page.md) got 0.4 s of patience each time, so a new process for each stall kept the agent stopped nearly all the time. Patience is now counted for each user, over all
uses of all locks, and is restored by a minute without a wait. For a minute after a kill the watching thread looks every 2 ms, so each further stall lasts about that long.
`test_a_user_who_has_stalled_the_agent_gets_no_more_patience` shows it.

## Still open

The agent still waits for each holder's death, which `test_one_stalled_write_after_another_stalls_nobody_else` shows as an expected failure. That test once failed even without its bystander, since the quicker kill came during its pause. It now takes a new user id for each stall, and passes without the bystander's call. A holder that lets go before each look is never seen, and each of a user's
subordinate ids gets its own patience. Only doing all work on users' files away from the loop would end these. Floods of requests were not looked at again.
