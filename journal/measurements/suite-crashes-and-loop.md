# The whole suite: crashes, and what fills its agents' loops

Both are of 30789bf7, built by `make`, with 24 workers on 4 local nodes and 32 idle cores.

## How often it survives a crash

`bench/survival` crashes one of the three nodes that have only workers, at a random moment of the passes. Each packet is 0.1 ms late. The aim is 19 survivals in 20.

| Of 20 trials | |
|---|---|
| the kernel's image, after workers had died | 7 |
| stopped by SIGBUS for a lost page | 11 |
| ended before the crash took effect | 2 |
| a wrong image | 0 |

**The aim is missed.** Which pages were lost was not recorded. With six workers on a node, one is probably often in the middle of a sum, so shorter sections are the likely remedy.

### Which pages are lost

Twelve later trials had 12 workers on 4 nodes, the same delay, and eight busy cores. Three of them lost pages.

| Agent | Trials | Pages lost in each that lost any |
|---|---|---|
| before [escorts](../decisions/escorts.md) | 4 | 23, of which at least two were counters of the control block. The job was so slow that those pages were not pinned. |
| with them | 8 | 3 and 14. The accesses that failed were to the image. |

A worker sums into up to 20 pages of the image under each lock, 3.4 times in a task. Its node has the right to write them from the shard's grant until the save arrives.
That includes the two visits between the sum and the unlock, so with this delay it is at least about 1.3 ms. For six workers and tasks of 60 ms, some such right is out about a third of the time.
A bare round trip for each sum would still make that 7%. These shares are worked out, and not measured. **So shorter sections cannot reach 19 in 20.** The sum would have to run without a right, as a visit does.

## One agent's loop

This is one profile of 2 s, of the loop's thread on a workers' node, without delay. A row includes what it calls, so rows overlap.

| | Share |
|---|---|
| in the kernel | 63% |
| `ptrace`, which stops and resumes a thread for each visit | 15% |
| `sem_post`, which wakes another of the agent's threads | 7% |
| sending datagrams | 6% |
| BPF programs that read threads' state | 8% |
| yielding while it polls | 3% |

So the loop has almost no idle time, and its largest parts are waking other threads. Stopping, reading and resuming a visiting thread need no state of the core, so they [moved to threads of their own](../decisions/escorts.md).
