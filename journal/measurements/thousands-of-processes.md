# 4,000 processes on 8 nodes

Sites now buy few large machines. `bench/run workers` has one process on each node fork 500 workers, which all attach one segment. Each phase ends with a barrier of all the workers, and every answer is checked. Nothing broke.

These are single runs on four cores of a very busy guest, in seconds. The cores stay the same, so eight times the workers should take eight times as long.

| Workers a node | 62 | 125 | 250 | 500 | 500, with the changes below |
|---|---|---|---|---|---|
| fork, and a first call | 0.34 | 0.64 | 1.5 | 2.9 | 3.0 |
| a barrier | 0.02 | 0.05 | 0.11 | 0.65 | 0.37 |
| six calls each | 0.12 | 0.25 | 0.41 | 0.40 | 0.79 |
| five writes and releases each | 0.44 | 0.84 | 2.0 | 4.3 | 4.0 |
| each writes a page of another node | 0.35 | 0.92 | 2.1 | 6.0 | 6.4 |
| a second attachment each | 0.20 | 0.53 | 1.1 | 2.2 | 2.4 |
| exit, with undo and detaches | 0.12 | 0.27 | 0.55 | 1.2 | 0.89 |

The noise hides what the changes gained, so that is known only from profiles.

## What grew with a node's processes
| Work | Share of the agents' time at 500 | Now |
|---|---|---|
| Dropping a page makes the kernel walk every mapping of the segment, two for each process. | 17% | The same. It takes about 0.7 ms with 1,000 processes, and we found no system call that frees a page without that walk. |
| Each save and recall asked every process whether it could write the page, or had a private mapping. | about 5% | It looks up the extent's writers (`WriterIndex`), and the segment's private users. |
| A search for futex sleepers made ten system calls a process in `/proc`. | 4.9% | Under 1.2%, even with 1,000 a node. One BPF run a process reads its threads' saved registers. |
| Every 100 ms, a sweep asked the kernel whether each address space lived. | 3.1% | Under 1.2%. A round takes up to ten sweeps, and a node with 32 processes or fewer is unchanged. |
| Another sweep asked whether each thread that had faulted lived. | 2.6% | It goes in rounds too. Under `requests` with 700 a node, it fell from 2.0% to 0.6%. |
| Each fork listed all the parent's children in `/proc`, to find the last. | 1.2%; 2.3% at 1,000 | A BPF program reads the end of the list. |

The BPF search gives no answer for memory that two processes share, or for a child that has not been identified. `/proc` still serves those, and any search while a thread sleeps on a word that has moved.

## Other loads
All are from the same four busy cores, and from single runs.

| Load | Result |
|---|---|
| a round of `pthread_barrier_wait` on 4 nodes, with 6, 60 and 500 processes each | 7.9, 44 and 358 ms. dbe3bd85, which also lacks other work on pages, took 9.8, 61 and 454. |
| 60 and 500 separate `keyspan run` commands on each of 2 nodes | Starting them took the agents 0.47 and 3.95 s, and ending them 0.09 and 0.65 s. |
| `requests` with 4,000 processes on 8 nodes | It held 7,000 calls a second. Dropping pages took 8% of the agents' time, futex searches 7.6%, and proofs 15%. |

Under that load pages leave all the time, so the futex search visits every process every 50 ms.

## What gained nothing
Those proofs spend nearly all their time decoding one function again. The prover remembers only 256 threads, so we guessed that each forgot that proofs do not pay there, and explored anew.
The commit "Keep the pace of proofs for thousands of threads" kept that history for 4,096. With 700 processes a node, proofs then took 7.5% of the agents' time, against 6.2% before, so it was removed.
Each process had only about ten misses, so a longer run might show a gain. Sharing decoded code between the processes of one program was not tried.
