# Mapping, punching and saving off the loop

## Problem
One thread mapped nearly every page for every process of a node, waited for punches that visit each process, and protected every page of a save.
So more cores did not help, and a bystander's call waited behind all of it. All times here are from 8 cores of a virtual machine that was busy with builds, so only large ratios mean much.

## What was done
| Change | Before | After |
|---|---|---|
| Long mappings queue for the mappers (`faults/mappers`), and the record of an extent's readers is no longer walked at each fault. 200 processes read 512 MB: | 19.9 s | 5.7 s |
| the loop's share of the agent's time in that | 93% | 23% |
| a bystander's `semop` pair at p50 | 110 ms | 2.4 ms |
| A long scan of pages that other processes map gets up to 8 extents for each fault (`follow_others` in `prefetch/predictors`). The same readers' faults, and their time (the bare kernel took 14 s): | 102,000; 5.7 s | 20,000; 4.3 to 6.8 s |
| A punch of a file that 32 or more processes map is always a job, and no fill waits for it. Another node rewrites 128 MB that 1,000 processes have read; the longest call beside them: | over 250 ms | 25 ms |
| A fill that finds the file's lock taken uses `UFFDIO_COPY` (`storage/fill_view`). A cold read of 768 MB, three runs in turn, with several fillers but without and with that: | 0.63 to 0.82 GB/s | 0.85 to 0.99 |
| A large save is one job that protects, counts and copies (`faults/save_jobs`). The share of the loops' time that the Fortran stencil spends changing protection: | 12% | 3% |

The stencils' own times varied by a factor of two from run to run, which hid any gain from that last change.
The old single filler gave 0.65 to 1.13 GB/s in the same cold reads. So on busy cores `UFFDIO_COPY` shows no gain in rate, and it stays because a fill must not wait for a punch.

A pool may grow to half of the first 8 cores and a quarter of the others. Its threads start only when those before them are busy, and `worker_threads` caps it.
Workers have stacks of 1 MB, since fifty of the usual size would take 400 MB under strict overcommit.

## The queue needs no bound
A recall must wait until no mapping of its pages can still happen, so a long queue seemed to need a limit. But a job that has not begun can be withdrawn: its thread is woken and faults again, and the loop serves that fault itself.
The queue also holds at most one job for each address space. A limit would only have sent the rest back to the loop.

A program can keep a worker waiting for its address space's lock. If no worker of a pool returns for 100 ms, its queue is withdrawn and the loop does the work, with its usual bounded calls.

## Options for a save
| | |
|---|---|
| give the right back at once, and let the job wait if a page turns out to be pinned | The shard's later commands would queue behind a pin, and the program may need to write the page before it unpins it. |
| one job to protect and count, and then the old one to copy | It needs no change to the cache, but costs two hand-overs for each extent. |
| **one job, while the pages are busy** | The node keeps its rights, so a job can do no harm, and the loop checks afterwards that nothing has disturbed it. 96% of the stencils' jobs pass that check. |

Recalls still protect on the loop, since somebody is waiting and a previewed recall gets only one try.

## The floor of a page's cycle
A probe timed each step in runs of 256 pages, each on another core than the last. These are µs a page, in four rounds.

| Way | Protect | Copy out | Give access | Fill the page | In all |
|---|---|---|---|---|---|
| no cycle | | | | 0.4 | 0.4 |
| **lift the protection; each page's first store faults in the kernel** | 0.2 | 0.9 to 1.4 | 0.2 | 1.6 to 2.5 | about 3.4 |
| lift it, and have the agent make those faults | 0.2 | the same | 0.9 to 1.3 | 0.4 | about 2.9 |
| the process unmaps the pages, and the agent maps them again | 0.5 | the same | 0.5 to 0.6 | 0.4 | about 2.5 |

A stencil's saved page costs about 20 µs of processor time in all, on both nodes. So neither of the last two could gain 5%, and neither was built.

- Linux never makes a shared page writable as it lifts userfaultfd's protection. Only `UFFDIO_CONTINUE` installs a writable entry, and only where there is none. No call lets the agent remove another process's entry and keep the page.
- The agent can make the faults by `process_vm_writev` from an unreadable buffer, which pins the pages and stores nothing. But a pin makes a page busy, and that call ends a silence.
- Copying from a mapping of the agent's own takes 0.55 in place of `pread`'s 1.0. But a hardware error would then kill the agent, and each punch would have to interrupt its threads.

What remains is outside the pager: ciphering and TCP take half of the time, and the loops' state machines about a quarter.

## What failed
- **Clearing a load's pages in the filler.** An allocated page is cleared as it is mapped, while its thread waits. Writing zeros ahead instead gave 0.44 to 0.62 GB/s, against 0.54 to 0.66 without, in three runs each.
  On 8 cores a load is bound by the processor time of its saves, and not by that wait.
- **Longer mappings with the old rule for mappers.** It looked for two threads' faults within 1 ms. Mapping 8 extents takes longer than that, so the loop kept all the work, and the bystander's p50 rose to 14 and 20 ms. It is now under 2.

## Not done
- When 200 processes that map 512 MB each end together on 8 busy cores, their agent's loop is runnable but gets no core for about a second, and its node is often suspected. That was so before these changes too.
- 1,000 readers of 256 MB took 19 s, with a bystander at 7 ms, while builds filled the same cores. The loop was then as busy as each mapper.
- Faults are still read and proved on the loop, and a threaded process's pages are still mapped there.
- A sweep's next extent is not mapped ahead. The cache follows a sweep by its faults, so that needs a page that is left out on purpose.
- A punch still takes one call for each run of pages.
