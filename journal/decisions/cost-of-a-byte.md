# What a byte costs on a connection, and a short transfer

The figures are from eight cores of a guest that was compiling on all 32, as in [polling-and-naps.md](polling-and-naps.md). Each is one run, taken in turn with the others.

## Records are sealed in place again

[An earlier trial](../measurements/cost-of-a-save.md) ciphered TLS's records without OpenSSL, gained 9 to 15% on idle cores, and was removed as not worth its code. Stencils send every page at every step, so it is back, with its changes of key, its tests against plain OpenSSL and its fuzzer.
It replaces the provider that gave OpenSSL a faster cipher, which was as long. Two more copies have gone:

- A record is sealed from several pieces of memory at once, so small pieces are no longer gathered first.
- Records are made on the stack. Before, each batch allocated a string of up to 512 KB, and freed it.

| Agents' processor seconds, and the program's seconds | OpenSSL's records | In place |
|---|---|---|
| 3D stencil, 4 nodes of 2 ranks | 7.9, 8.1; 1.35, 1.29 | 6.6, 8.1; 1.20, 1.51 |
| `pipeline` | 2.8, 2.9; 1.03, 0.98 | 2.5, 2.6; 0.87, 0.95 |

That is about a tenth of the agents' time, which agrees with the earlier trial, but these runs alone could not show it.

## A transfer of 16 pages stays on the loop

A trace of system calls showed a save of 64 KB handed to a worker at the head, again to pass it on, and again at the tail. Each hand-over took 100 to 250 µs, for 30 to 90 µs of work. There were three causes.

- The loop hands bulk over when it is *strained*, and it counted polling as work. So it was strained whenever it polled, which is just when a program waits for it. An empty poll now counts as sleep.
- Any readable bulk connection was handed over unread. Now that needs a recent frame of 160 KB, and so does a write.
- The loop read 64 KB at a time, so 16 pages and their header took two turns. It now reads up to 336 KB.

A section of 16 pages took 1,018 and 1,308 µs before and 1,109 and 845 after, and a contended one 2,398 and 2,039 against 1,988 and 2,225. The stencils did not change. So the gain is within this machine's noise, and the change rests on the trace.

A stream also kept what was unacknowledged as one cord, and cut it at each acknowledgement. That was 1% of an agent's time in `requests`, with more in allocation. It now keeps the pieces apart. The gain was too small to time.

## What did not help

This kernel's congestion control is BBR, which paces its packets, so that was the first suspect. CUBIC made no difference to sections, stencils or `pipeline`.

## A turn that writes one page

In `requests` on five nodes, one call in 47 writes a page, and pages take about a seventh of the agents' time. So a write still costs as much as seven calls, and the aim of 0.2 ms is missed. The profile has no large part to remove.

| Part, with what it calls | Share of the agents' time |
|---|---|
| the page cache's hooks at each call's start and end, of which saves are a fifth | 5% |
| the pager's turn: starting visits 1.4, looking for futex sleepers 0.9 | 3.9% |
| page shards | 1.4% |
| saves by the timer | 1% |
| proofs | 0.7% |
| *for comparison:* sending datagrams, with waking their receivers | 20% |
| *for comparison:* answering calls, with waking their threads | 11% |

A visit takes five calls of `ptrace`, two of `wait4`, two of `timer_settime` and two hand-overs to the thread that reads programs' memory.
