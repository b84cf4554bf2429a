# `pgrep`, `glob`, `tgkill` and pidfds took another node's process for dead

A watchdog that looked for a lock's holder in one of these ways found nothing, in silence. These were documented differences of 0.5.0.

## By pid

`glob` of `/proc/PID` and `tgkill(pid, pid, 0)` now find the process. Any other `tgkill` gives EPERM with a message. `pidfd_open` gives ENOSYS, as an old kernel does, and no message, since a caller that falls back to `kill` is right.
The kernel is asked first, so only a call that would have given ESRCH costs more.

The first idea was to filter these calls by pid range in seccomp. But a reported call has a dynamic program traced from then on, so libc's functions are replaced instead, and only an executable's own calls are reported.
Of its `tgkill`s that is only signal 0, because Go's runtime preempts its threads with that call.

## Listings

A listing [stays local](differences-that-stay.md#listings-miss-other-nodes), since 0.5.0's manual says so, and a node's own `pkill` must not reach the cluster. So it is made loud. We weighed three rules for when, and built the last:

| Warn | Verdict |
|---|---|
| after every listing in a space that spans nodes | It fires for `ps -p`, `pgrep -P`, `pgrep sshd`, and libraries that look for their children, which are all right. |
| if the space directory shows another node | The default space has no entry there. |
| if a known tool has missed a program that it asked for | Chosen. |

The tools are `pgrep`, `pkill`, `pidwait`, `pidof`, `killall`, and `ps` with `-C` or a wide selection. The agent asks every node for a program that uses System V in the asker's space, under its user, with the word as its name or, for `pgrep` and its kin, in its name.
The word's length and hash travel in the call because reading the asker's arguments could block the agent.

**Cost.** One broadcast for each word, which waits up to 1 s for a silent node. A budget keeps each node's answers to 50 a second, and searches beyond it are not checked.

**What went wrong.** Debian's `pidof` changes to `/proc` and lists `.`, which the shim had not taken for a listing.
At first the call carried the word's first eight letters, which matched anywhere in a name. So beside an `imaging-worker`, both `pgrep imaging-master` and `pidof imaging` got the message, though they had missed nothing.
A selection of users is still ignored (`search-warns-needlessly`), since the shim would have to look their names up.

**Tests.** tests/clients/test_searches.py and test_absence.py.

**What stays** is `listings-miss-other-nodes`. A program's own scan of `/proc`, a static tool, and a pattern that is no part of the name get no message.
