# Polling for a spread worker's next call

## Problem
[An exact write](../bugs/spread-output.md) returns only after the stand-in has made it. That took 310 to 450 µs on an idle machine, with the cores mostly asleep: eight or nine processes wake in turn.

The floor is one round trip between the agents, with a held caller. A `semop` on another node's set is about that, and takes 120 µs on the same kind of machine.
Nothing exact can return sooner, since the worker's next store to a segment or its next `mkdir` may announce the output.

## What we did
After eight messages with gaps under 1 ms, both agents, the runner and the stand-in poll for 400 µs, if the machine has a core to spare. A lone line, or a slow network, never starts that.
A pipe's bytes and its question now share a packet, and the window's credit comes back once for each 16 KB.

`bench/spread-writes` gave these times for each step, in µs for a write of 40 bytes. It had three cores of a machine at a load of 80 to 140, so the steps' shares are rough.

| | Shared log | Pipe | Pipe, all on one core |
|---|---|---|---|
| before | 457, 480, 498 | 478, 510, 546 | |
| the agents poll | 262, 456, 486 | 503, 520, 574 | |
| the runner and the stand-in too | 100, 181, 195 | 186, 393, 481 | 270, 271, 273 |
| one packet each way | 144, 185, 363 | 177, 212, 224 | 227, 234, 238 |

These are from 32 idle cores of an AMD EPYC guest, with the two builds taking turns. The short writes had six runs, and the others three.

| µs a write | Kernel | Before | After |
|---|---|---|---|
| 40 bytes to a shared log | 2 | 310 to 353 | 99 to 125 |
| 40 bytes to a pipe | 1 | 388 to 453 | 125 to 153 |
| 4 KB to a shared log | 5 | 355 to 418 | 173 to 190 |
| 4 KB to a pipe | 5 | 451 to 547 | 169 to 176 |
| 1 MB to a shared log | 330 | 6,300 to 8,800 | 6,200 to 7,000 |
| 1 MB to a pipe | 1,500 | 11,200 to 15,900 | 8,300 to 14,800 |

Starting 900 workers on 150 nodes took 2.5 to 4.0 s before, and 2.6 to 2.7 s after. The cost is four busy cores while one worker writes without pause.

## Since every call is made on the real file
These had three cores of the same guest at a load of 47, with three runs of each. They were not repeated on 32 idle cores, so they cannot be compared with the table above.

| µs for 40 bytes | ac823c20 | With the [look for dying writers](../bugs/spread-dead-holders-write-lands-late.md) |
|---|---|---|
| to a shared log | 227 to 238 | 230 to 274 |
| to a pipe | 203 to 214 | 237 to 252 |
| to its own file | 26 to 27 | 23 to 25 |

## What is left
On one core, where nothing polls, a write to the log takes 125 to 150 µs. So the rest is work and not waiting. About half of a pipe's write is in the two agents, and no function stands out.
A connection from the runner straight to the stand-in would save that half, but needs its own port and key. On a real network the round trip would hide the gain.

## With FUSE streams
Between local nodes on five cores of a busy machine, `bench/spread-writes` gave 130 to 250 µs for each of many short reads or writes of a forwarded file. A read and a write of a worker's own files took 2.6 µs together, against 1.8 on the bare kernel.
