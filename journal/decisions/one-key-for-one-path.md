# One key for one path

## Problem
`ftok("/tmp/x", 1)` is the commonest way to make a key. Each machine has its own `/tmp/x` with its own inode number, so two nodes both won `IPC_EXCL`, in silence.

We had [left that](../bugs/differences-that-stay.md) for the sake of services that want objects on each machine. That was wrong: a constant key already joins such services, and key spaces part them.

## Options
| Option | Verdict |
|---|---|
| A hash of the path | It needs no record, but a hard link or a rename gives a second key, and a program on one machine no longer agrees with libc's formula. Not built. |
| Change `st_ino` in `stat` | It would serve hand-made formulas too, but takes a round trip for each `stat`, and disagrees with `readdir`. Not built. |
| The first sighting of a path wins for ever | On one machine, `mv a old; touch a` would give two live files one key, where they have two now. Not built. |
| All of a key space's paths and files in one shard | One step decides everything, but 2,300 key files on 150 machines are 345,000 entries in one shard. Not built. |
| **A path follows its file until a second machine asks, and is then fixed** | Chosen. |

## How it works
The shards keep one new kind of record, the *memo*: a value that its first author may replace until anyone else asks about it. Memos belong to a key space, and go with it. The shim keeps four for a local file:

| Memo | Why |
|---|---|
| the path's key | It is what machines agree on. |
| the file's key | A hard link or a new name gives the key that the file took from its path. These are dropped when room is short, since every run may make new files on every machine. |
| the key's path | ext4 gives a freed inode to the next file. Without this memo, a new file at another path would get a key that other machines still use for the old one. |
| a key's last use on a machine | It finds two files with one key. It is dropped when room is short, and shares that room with the files' keys. |

The third was missing from the first design. Working through `rm a; touch b a` on paper showed the collision.

By the count of requests, a file's first `ftok` takes 7 or 8 round trips, another process's takes 4 or 5, and a repeat in one process takes 1, as before. A shared file always takes 1.

## What went wrong
A container that binds a job's own folder on `/tmp` must not join other jobs, so the bound folder is part of the name, unless the machine shows the same one there. That comparison first
missed a local node's `/dev/shm`, which the agent has at another path. `test_containers_that_bind_different_folders_at_one_path_stay_apart` caught it.

A key's memo first named the file that it came from. When two machines with one inode number raced, one reserved the key, and the other took a spare one and won the path. All agreed, but no longer with libc's formula.
The memo now names the path, so such machines make the same claim.

## What is left
- **renamed-file-shares-key.** On a fixed path, `mv a old; touch a` leaves both files with one key. A new key for the path would split a job: a machine that never had `a` may ask before the others rotate theirs, and would keep the old key.
  A new key for `old` would break the rule that a file keeps its key. So it is made loud: `ftok` prints a message when a machine's last use of the key had both another inode and another path.
  A file that is replaced after a use through its hard link earns one needless message. If `old` is never passed to `ftok`, nothing tells the rename from a removal, and there is none.
- **Two hard links that are first used on two machines** get two keys, since nothing shows that they are one file. A machine that then uses both names gets a message.
- **Hand-made formulas** see the machine's inode number. A key that shows that number now earns the message on each machine whose file is not the path's first. Rewriting such a key in `semget` was rejected: a key that is passed to
  another program would not be rewritten there. A formula that scrambles the number stays silent, because a message for every get after a `stat` would reach programs with constant keys.
- **After a shard's loss** its memos are gone. `ftok` says so, as it does for its other records.

The tests are `PathKeys.*` in `unit.sysv`, and those of `tests/clients/test_keys.py` that use `own_files`.
