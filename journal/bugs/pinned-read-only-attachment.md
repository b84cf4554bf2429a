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

## What is left
The agent also looks before it gives a process of the same node write access, and keeps looking while the page stays writable. Before, such a write went unseen until it was saved, which for a page that never went quiet was for ever, not the 200 ms that the manual gave.

A copy that is made while another process of the node can already write the page is stale until the next look, within 200 ms. Neither the copy nor the store makes a fault, so the agent hears of neither; it would have to keep every page from being mapped by a reader and a writer at once.
That is `pinned-read-only-stale`, and `test_a_copy_of_a_page_that_is_being_written_hides_no_write` is expected to fail. A copy that is made just as the page leaves, or while the process is changing its mappings, is found by the next sweep, within 100 ms.

## Test and cost
`memory.private_copies`, where a forced store makes the copy. Each write fault, save or recall scans the page tables of the processes that have the segment read-only, [a slice in each turn](read-only-readers-expel.md).

## A shared mapping where it is safe
The objection to a writable descriptor concerns only a process that can lose the right to write. So a read-only attachment is now a shared mapping, in which a pin makes no copy, if two things hold.
The home says that the caller could attach writable. And the thread cannot drop rights: it is not root, has no permitted capability, and has one user id and one group id. `mprotect` is still refused by the shim, and such a process is not scanned.

Root, set-id programs and users who may only read keep the private mapping, so the known issue stays for them. They cannot be given a writable descriptor, and the kernel guards no shared mapping without one.

The tests are `test_an_ordinary_user_who_may_write_the_segment_gets_no_private_copy` and `test_a_reader_who_could_drop_its_rights_can_never_write`. No real driver was tried.
