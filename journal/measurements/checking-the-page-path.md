# Checking the promises about shared memory

A model that wrote none of the code made this check, after proofs had learnt to summarize loops, short critical sections had moved to their shards, and sweeps were saved in whole extents.
It used local clusters of four or five nodes, on four cores of a busy machine, with `pages.lost_wait_ms = 0`. Its programs were not kept.

## The promises

1. A read gives the latest write that any process could have seen, or SIGBUS. An older copy is never served, in strict or lazy segments.
2. So no update is lost, whether it is made under a lock or by an atomic instruction.
3. A crash takes no released page from a strict segment, unless it was written again or was bound to be. A lazy segment in the same process changes nothing.
4. A release covers another process's pages once anybody could know of those writes.
5. A dead holder's `SEM_UNDO` lock passes on, and each of its pages has all its writes or is lost.

## False proofs broke the third

Reading the code showed that a store to an unknown place left a function's own stack slots trusted, though an indexed store takes no address. So this was enough:

```c
int n[4] = {0};
for (int i = 1; i < 100; i++) n[s[i]]++;
if (n[3] == 0) for (int i = 1024; i < 200 * 1024; i++) s[i] = i;
```

The sweep never ran, yet a crash lost all 199 of its released pages. Before summaries it lost none.

Then 61 traps ran under the proofs' judge, each built in five ways by both GCC and Clang, and one more in Fortran. These gave false proofs:

| Kind | Traps |
|---|---|
| A local array, `std::array`, `std::bitset` or structure that is indexed by shared data, or through a pointer to its middle | 10, and the Fortran one |
| A wait that also counts, towards a limit that it will never reach | 3 |
| An offset from one array that reaches another, on the stack or among the statics | 2 |

Exceptions, `longjmp`, early exits, switches, offset pointers, rewritten code and an offset from a static array into a segment gave none.
The assumptions were removed before any release. After that no trap gave a false proof, the program above lost nothing, and 383 new random programs made 13 million claims with none wrong.

## Recorded runs

Each workload used a strict and a lazy segment from the same processes. One program on each node was also killed every 0.7 s.

| Workload | How it was checked |
|---|---|
| Slots of 512 pages that straddle extents, written in six ways under a lock, with occasional detaches | The unlock raises a semaphore that holds the slot's version. The next holder compares every page with it. |
| Counters with a page and a lock each, sometimes zeroed by `MADV_REMOVE` | The unlock succeeds only if a semaphore equals the value that was read. |
| Atomic additions and loads on hot pages, at times mostly loads | No access may miss one that ended before it began, and no two additions may give one value. |

| Code | Runs | Records | Faults | Stale reads, lost updates or forbidden losses |
|---|---|---|---|---|
| With the false proofs | 5 | 253,000 | 48 | 0 |
| After their removal, with OpenSSL's records again | 3 | 169,000 | 34 | 0 |
| After pinned pages were pushed back to their readers | 1 | 57,000 | 8 | 0 |

The faults were 23 crashes, 12 immediate restarts, 8 double crashes with three copies, 21 pauses and 26 cuts. About half of the pauses and cuts outlasted the lease.
Lazy segments lost released pages in 16 slots or counters, which they may, and which shows that the check sees such losses. The only hot page that was lost was lazy too.

The first three runs checked the counters too weakly: a killed holder excused all later losses of its counter. The other six cleared that mark at the next unlock.

## Smaller checks

- In 77 trials a process made its writes known, by a pipe, a signal, an exit, another segment or the like, or let them go quiet. Its node then crashed, and no page was lost. Of 3 controls that told nobody, one lost its pages.
- A machine's agents share one hook on system calls. The node that needed it first was restarted while another relied on it. A writer there that then told through a pipe lost nothing, twice. One that stayed silent lost all 512 pages, twice, so silence was still being watched.
- Eight processes on four nodes, half of them static, took 2,400 turns through a shared mutex and condition during 12 short pauses and cuts. None hung.

## Not checked

Separate machines, drains, slow or lossy links, `dlopen` and `exec` between proofs, and new traps for threaded programs. The recorded runs cannot show a false proof, since their writers finish every sweep that they begin.
