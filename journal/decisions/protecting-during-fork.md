# Taking a page from a process that is inside fork

## Problem
`UFFDIO_WRITEPROTECT` fails with EAGAIN from the start of a fork, munmap or mremap until its event has been read and
the thread has run again. Meanwhile the process's other threads go on writing. A fork with 1 GB touched lasts 59 ms,
and a program that forks in a loop is in that state nearly always. The cache needs `protect` to have taken effect when
it returns.

## Options
Only the last was built.

1. **Read the events and retry.** The agent then waits for a program's thread to be scheduled, for as long as the
   program likes.
2. **Make `protect` asynchronous.** Every recall and save in the cache gains a state, and a page can still be withheld
   for ever.
3. **Copy, then punch.** Punching needs no userfaultfd, but a store between the two is lost.
4. **Splice, punch, splice back.** Splicing a memfd into a pipe takes references to its pages, not copies. The punch
   then unmaps them from every process, the half-made child included. What the pipe holds is final, and is written
   back. Processes fault the pages in again.

Option 4 runs only after the kernel has refused, and covers any other refusal too. With huge pages in shared memory a
partial punch clears data in place, so the range is widened to the file's block size. That part is reasoned and not
tested: the test machine has them turned off.

## How it was checked
With the fallback removed, the first two race cases (150 forks, and 75 moved views, under contention) still passed:
the writer was usually asleep in a fault when its page was taken. `memory_races.pages_taken_during_a_fork` keeps one
writer running flat out beside a slow fork. Without the fallback it lost 12,800 of 4.4 million additions, and 11,341 of
3.8 million in a second run. With it, none in three runs.

One 2 MB pipe was the first plan. That needs CAP_SYS_RESOURCE, which the test machine does not grant, so there are two
of the default maximum size.

## Lost pages
`UFFDIO_POISON` gives SIGBUS, and EFAULT inside a system call. The agent has no request that just removes poison, but
`UFFDIO_CONTINUE` replaces it with a page. So the pager asks the cache again for poisoned pages ten times a second, and
maps the ones that have been handed back.
