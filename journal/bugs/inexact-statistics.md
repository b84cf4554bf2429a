# Attempts at exact shm_nattch, shm_lpid and shm_rss

## shm_nattch: mostly fixed
Linux never merges a piece of an attachment away, but the kernel does merge our memfd's. We had thought that a fix needed a second record of splits. But the agent's layout is one already, and its survey only had to stop believing merges.

Never merging would have been wrong too: Linux does move a boundary when the end of one piece becomes like its neighbour. So a vanished boundary stays if both of its pieces lie wholly in the merged mapping, or if one does and it had been kept before.

Of 300 random series of four `mprotect` calls on six pages, 140 differed from the bare kernel before, and 2 after. In both, one call covered a whole piece and the start of the next. From the mappings alone, that looks like a change to the rest of that next piece.
A process keeps at most 256 such boundaries, so that a collector that protects page by page cannot slow its surveys.

## shm_lpid: fixed, unless the ends are close together
When a process leaves an address space that lives on, the agent now looks for another process with that memory, and makes it the owner. The old test, whose second process ends within a millisecond of the first, then passed in 10 runs of 10 on quiet cores,
and failed in one run beside other tests: the heir had gone before the agent looked. The test now lets it end only after an `IPC_STAT`, and the old form stays as an expected failure that runs 50 times.

## shm_rss: left
After stores to 100 pages, it is 198.

| Trial | Result |
|---|---|
| Count the pages that are mapped, by `smaps` | 111 in three runs of three, since pages are also mapped ahead. |
| Count those whose accessed bit is set | 111 too. The kernel sets the bit as the agent maps the page. |
| Map nothing ahead, so that each first touch faults | Timed, not built. On a loaded machine a fault took 104 to 133 µs, and filling a segment takes 5.8 to 6.2 µs for each page now. |

[A later trial](skipped-pages-are-charged.md) built that for writes. The count would also need each node to report its touched pages.

Counting only pages that hold data would miss those that were read, which Linux counts. So the two cheap ways failed. The exact one is possible, with a fill that is 20 times slower, and has not been built.

The tests of the first two are in `tests/clients/test_listings.py`. `test_known_issues.py` has expected failures for `shm_rss` and the rest of `shm_nattch`.

## A later look
Both were read again, and nothing was built. The rest of `shm_nattch` needs each call's range or each piece's earlier protection. The shim reports an `mprotect` by a fault that carries no arguments, and the survey sees only boundaries. `shm_rss` needs a new report from every node. Neither is a small change.
