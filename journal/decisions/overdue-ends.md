# An end whose home is silent

The undo of a [held exit](held-exits.md) no longer enters this barrier.

## Problem
Every call, `wait` and save on a node waited until the homes had confirmed each end on it. With both copies of one set
paused, one exit stopped the node until they came back, even with no adjustment left. A detach, or a call under way at
the death, did the same. `tests/clients/test_bystanders.py` shows all four.

That barrier is older than inquiries ([ordering-ends.md](ordering-ends.md)), which now keep values and counts right by
any route. What it still gives is the order of the last pid, of late calls and of counted sleepers.

## Options
Only the last was built.

| Way | Verdict |
|---|---|
| skip lists whose adjustments are zero | the node cannot know, since `SETVAL` clears them at the home; and it leaves the other three cases |
| no barrier | simplest, and an exit would cost nobody a round trip. But `GETPID` after `wait` would be in doubt on a healthy cluster |
| send each shard's undo without waiting for the dead process's calls | its lock could be released before its last `msgsnd` lands |
| give up on the barrier after 0.1 to 0.2 s | chosen |

An overdue end that has been sent holds nothing: sessions keep this node's later commands behind it, and other nodes'
calls make the home ask here. One that still waits for its process's calls holds commands and answers for its own
shards, and that process's `wait`. Later ends with the same homes are overdue at once, so a run of exits costs one pause.

The simulator does not age ends, so only unit tests and the cluster test cover the overdue state.
