# One key for one file

## Problem
libc's `ftok` mixes in the device number, which differs between machines for one shared file. Leaving it out gave one key
to two files with the same inode number on two file systems. That is likely: machines made from one image number their
local files alike. Two jobs would then share objects without a word.

## Options
| Option | Verdict |
|---|---|
| The inode number, and the mount point for tmpfs and disk roots | The first design. `ftok.one_inode_number_on_three_file_systems` gave three files one key. |
| Add the mount point, type or source | Each differs between an NFS server and its clients, so one file would get two keys. |
| A hash of the path | Two keys after a rename, through a hard link, or under another mount point. |
| The file handle, which has the inode's generation | A client's handle wraps the server's in a form that depends on the server and its export options, and an export's root has no generation. This kernel has no NFS to try it on. Not built. |
| The file system's size, from `statfs` | Equal disks collide, and ZFS and quotas change it. |
| **The cluster remembers which file each key came from** | Chosen (5f2839c). |

No one fact is the same in every set-up, but nearly every set-up has some fact that is. A key computed on the spot must
pick one. A record can accept any of them, and refuse when it finds none and cannot prove a difference either.

The record lives in the object shards, split by the 16 bits of inode number that stay in the key, so it is replicated and
one step decides a race. `ftok` now costs a round trip.

## What went wrong
- **Equal times.** The guess was that an equal inode number and an equal time in nanoseconds must mean one file. File times
  move in ticks of milliseconds, and the conformance case made two files in one tick. Times now never join two machines'
  local files.
- **Only the first node's view was kept.** A local file that three nodes had at one path lost its key when the second
  node renamed it. It showed in one run of `ftok.links_and_new_names`, when another node had asked first. Each node's
  device and time of birth are now kept.
- **Equal times again.** A tmpfs that was mounted anew got an old device number, so its file was compared by time with
  a record that another machine had last written. One run in two of a crowd of `ftok` callers gave two files one key.

## What was left
Equal path and inode number counted as one file, so two jobs that each mounted a private tmpfs at one path collided. A full
record forgot its oldest file. A program with a formula of its own was not helped at all.
[device-numbers.md](device-numbers.md) has what became of those.
