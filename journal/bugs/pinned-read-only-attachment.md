# A process whose read-only attachment was pinned read old data

A known bug, recorded while [pinned pages](../decisions/pages-pinned-for-io.md) were being handled.

## How it showed
After a driver had pinned a page of a `SHM_RDONLY` attachment for a long time, the process went on reading 0 after another node had stored 1. It got a message, within 100 ms.

## Cause
A read-only attachment is a private mapping, because the kernel guards no shared mapping of a read-only descriptor. For a long pin the kernel gives the process its own copy of the page, with no fault. Punching the memfd leaves such a copy alone.

## Fix
The read cannot be made right, so it is refused. Before a page leaves the node, or a write to it is saved, the agent looks for a private copy of it in each process with a read-only attachment, and kills one that has it, with a message.
So no write from another node, and no write that a release has announced, can be missed. Copies of other pages do no harm.
The first version also killed a process that had forced the attachment writable, which a guard test does. That one has chosen its copies, and is only told.

A shared mapping would make the read right, but needs a writable descriptor. Even for the segment's creator that is weaker than Linux, where a daemon may attach read-only and then drop its rights.

## Writes on the same node
The agent also looks before it gives a process of the same node write access, and keeps looking while the page stays writable. Before, such a write went unseen until it was saved, which for a page that never went quiet was for ever, not the 200 ms that the manual gave.

## Test and cost
`memory.private_copies`, where a forced store makes the copy. Each write fault, save or recall scans the page tables of the processes that have the segment read-only, [a slice in each turn](read-only-readers-expel.md).

## A shared mapping where it is safe
The objection to a writable descriptor concerns only a process that can lose the right to write. So a read-only attachment is now a shared mapping, in which a pin makes no copy, if two things hold.
The home says that the caller could attach writable. And the thread cannot drop rights: it is not root, has no permitted capability, and has one user id and one group id. `mprotect` is still refused by the shim, and such a process is not scanned.

Root, set-id programs and users who may only read keep the private mapping, so the known issue stays for them. They cannot be given a writable descriptor, and the kernel guards no shared mapping without one.

The tests are `test_an_ordinary_user_who_may_write_the_segment_gets_no_private_copy` and `test_a_reader_who_could_drop_its_rights_can_never_write`. No real driver was tried.

## Readers and writers take turns
A copy that was made while another process of the node could write the page was stale until the next look, since neither the copy nor the store makes a fault. So was one made between the look and the page's departure.
A reviewer also read that a reader which could not be looked at held nobody up, and that a copy in swap was missed.

**Fix.** A page is never in a private mapping while it can change.

- Before a write or a departure, it is taken out of every mapping, and only then are the readers looked at. It stays out until the look is over.
- Before a private reader gets it, its writers lose their access. Each side keeps the page for 200 µs, so neither starves.
- A look waits for a reader that is in a `fork` or is changing its mappings, and takes in the children that came meanwhile. Only that segment waits.
- A copy that is in swap or being migrated counts. That was not run, for want of swap.

**Tests.** `test_a_copy_of_a_page_that_is_being_written_hides_no_write` and `test_a_reader_that_cannot_be_looked_at_misses_no_write`, which both failed before, and `test_spinning_readers_and_writers_take_turns`.

**Cost.** Only segments with private readers pay. Each change of turn takes a fault and two copies of the page, and a recall takes those copies too. Such a reader faults for each page in an extent that its node writes.
While it keeps the lock of its address space, the segment's write faults and recalls on its node wait. A writer also waits while a pipe or socket holds a page that such a reader has mapped. On busy cores, a model tester saw root's scans of 16 MB beside a local writer fall from 14,000 or more in 2 s to between 3 and 7.

**What is left,** as `pinned-read-only-stale`.

- The agent cannot read the page tables of a child in a pid namespace of its own, which it never identifies, or of a process whose first thread has ended. `test_a_copy_in_a_pid_namespace_of_its_own_hides_no_write` is expected to fail.
- [A writer that has a read-only attachment too](read-only-copy-never-ends.md) hides nothing.
- A page that another transfer has pinned cannot be taken out of the mappings, so a copy of it is found only by the next sweep. Waiting instead would hang a writer beside a lasting pin.

On overloaded cores, about one killed process in ten did not get its message, which another thread writes. Holding its exit did not help. The kill now waits for the message, for half a second at most, and the page waits with it.

`test_a_private_copy_hides_no_write_of_a_run_that_crosses_extents` once lost its copier before it had answered. By reading, the sweep that follows the earlier writes had found the copy. The test now allows that, but only with the kill's own message.
