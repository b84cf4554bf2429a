# Reporting lost pages, and a job's own wait for them

## Problem
A lost page showed only in `keyspan status`, or in a SIGBUS 30 s after a program touched it. A job that restarts after any crash could not skip that wait.

## Counting
| Option | Verdict |
|---|---|
| Each head counts its own shards' lost pages | Not built. One crash would give a line in every node's log. |
| **One node inspects every page shard after each expulsion** | Chosen. It uses what `keyspan status` does. |

It looks again after 2 s, and then ever more rarely, up to 30 s, while any page is lost or any shard is silent. An inspection used to [hurry](repair-order.md) every shard's repair, which would have undone that order at each crash, so it no longer does.
Pages that went with their shard show in `shards_lost`, and a page that a hardware error destroys starts no count.

## The wait
The shim reads `KEYSPAN_LOST_WAIT_MS` when a process first attaches a segment, and passes it to the pager. A fork inherits it. The agent does not read the process's environment, since that can block its loop.
A setting of the key space would have changed the snapshot's format. The variable can only shorten the wait, which still runs from the node's first fault on any page of that holder.
