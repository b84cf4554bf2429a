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

The tests of the first two are in `tests/clients/test_listings.py`.

## A later look
Both were read again, and nothing was built. The rest of `shm_nattch` needs each call's range or each piece's earlier protection. The shim reports an `mprotect` by a fault that carries no arguments, and the survey sees only boundaries. `shm_rss` needs a new report from every node. Neither is a small change.

`shm_rss` and the rest of `shm_nattch` are now differences in [the reference](../../docs/reference.md#ids-and-limits). `shm_lpid` stays open, as `late-detach-sets-last-pid`. See [the verdict](../decisions/refuting-known-issues.md).

## shm_lpid after a stop, and after sharers' ends
`munmap` of a segment did not hold its thread, so a stop could show before the home had heard. A model then found that `shmdt` had the same bug. Its held call waited only for the node's barrier of ends, which gives up on a slow home after about 100 ms.
Both now wait in a held call until that process's own counts are confirmed. The test is `test_an_unmapping_is_counted_before_its_thread_is_seen_to_stop` in `clients.exits`, whose `shmdt` failed before.

A process that shares its memory has had [an exit word](clone-vm-exit-unsaved.md) since the first trial, so its end waits for the agent, and the old test no longer failed in 2,640 tries. By reading, the agent could still serve that end before it had looked for an heir. It now names the leaver as it does so, and the test is a plain one.

## What is left to try for shm_lpid
Three detaches are still not held: that of a thread that stops between the kernel's `munmap` and its held call, of a process that ends during `fork`, and of an `exec` with no exit word. No refusal fits, since nobody knows beforehand that a program will read the field.

| Idea, not built | What stands against it |
|---|---|
| Date a late detach by the home's clock | A node's date can only be too early. A plain `shmdt` that followed another node's `shmat` could then count before it, with no stop and no fault. Nor does the agent know when an unheld `exec` happened. |
| Count before the `munmap` | A removed segment would go while a sibling could still store to it. |
| Leave the kernel's event unread until the count is confirmed, which holds the thread in `munmap` | The agent could neither serve that process's faults nor protect its pages meanwhile, so a slow home would hold up other nodes. It misses `exec` and `fork`. |
| Mark a node at the home before each such step, and have others' attaches and detaches wait for its recount | **This is what is left to try.** It is exact, unless the process's own seccomp filter forbids the marking call. It changes the protocol, and puts a round trip before every `shmdt` and `fork`, or else before every `shmat` once a mark stays. |
