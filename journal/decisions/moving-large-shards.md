# Moving a large shard

## The problem
A shard's copy was one message. Three queues of 1.4 GB in one shard passed the 32-bit length of a link's message, so the
source aborted; the council then chose the other holder, which aborted too. Below that size the whole state was still encoded, queued
and decoded in one turn of the loop.

## Options
Only the last was built.

| option | why not |
|---|---|
| 64-bit lengths | the stall and the second copy stay |
| cut the finished snapshot into pieces | large texts are shared, but small messages and semaphores are copied, all in one turn |
| a cursor in each machine, an object at a time | one queue can hold 2 GB, so every container that can grow needs a cursor, and each new field can forget it |
| encode on a thread | the simulator could not run it |
| **run the ordinary codec on a fiber, and pause after each piece** | |

A sealed replica takes no steps, so it can be walked at leisure, and a machine needs no code for this. The fiber is glibc's `ucontext`:
Debian's Boost.Context cannot tell AddressSanitizer about its stacks. Pieces are 256 KiB, a copy has at most 2 MiB unconfirmed, and copies take turns.

The first piece states the whole size, so a copy of more than 2 MiB is walked twice. Texts and pages are shared and not
read, so the first walk is cheap for them; for tiny messages it doubles the source's work.

## Measured
4.4 GB in one shard, four local nodes, on a busy machine; one run.

| | time | peak memory of source, target | slowest answer to `status` |
|---|---|---|---|
| drain | 14.3 s | 4.41 GB, 4.43 GB | 13 ms; 86 ms on the node that dropped its copy and left |
| crash | 7.9 s | 4.43 GB, 4.43 GB | 8 ms |

The shard takes no calls meanwhile. Dropping a copy is still one step. A member of both chains that is not the source holds its old
copy beside the new one until activation, which is usual only with three copies.

## Other lengths
| what | finding |
|---|---|
| a new tail's stored results | all of a node's went in one message; now cut at 1 MiB |
| the codec's counts | silently cut to 32 bits; now checked. Byte lengths had 64 |
| a listing's SEM_UNDO holders | processes times semaphores; now only for semaphores that someone waits for, which is all that `keyspan blocked` shows |
| the admin socket | moved the rest of an answer after each write, in quadratic time; fixed |
| commands, notices, frames | at most `msgmax` (1 MiB), a set or an extent; frames are cut at 256 KiB |
| link queues | bounded by open calls and the copies' windows |
| page reports | capped at 1,000 ranges and 20 hot pages |
