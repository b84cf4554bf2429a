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

That left two cases, which [a later change](#pins-and-writers-that-read-too) closed or narrowed.

On overloaded cores, about one killed process in ten did not get its message, which another thread writes. Holding its exit did not help. The kill now waits for the message, for half a second at most, and the page waits with it.

`test_a_private_copy_hides_no_write_of_a_run_that_crosses_extents` once lost its copier before it had answered. By reading, the sweep that follows the earlier writes had found the copy. The test now allows that, but only with the kill's own message.

## Processes that the agent cannot name

The look read `/proc/PID/pagemap` of the space's owner. A child in a pid namespace of its own never becomes an owner, and that file is empty once the first thread has ended.
The agent now asks the kernel for a thread that runs in the address space (`inhabitant_of`), and asks again after the look, which counts only if that thread stayed. The kernel keeps such a thread for its memory cgroups. One that is built without them has none, and the owner is used as before.

Refusing `CLONE_NEWPID` to every process with a segment would also have closed the first case, but would have ended programs that pin nothing.

The tests are `test_a_copy_in_a_pid_namespace_of_its_own_hides_no_write` and the next. The cost is two runs of a BPF program for each look.

## Pins, and writers that read too
A pinned page was passed over, since it cannot be taken out of the mappings, and [a writer with a read-only attachment](read-only-copy-never-ends.md) hid nothing from anybody. A copy was then stale until the next sweep.

**Fix.** A private reader is treated like another node. It waits for a transfer that may be writing its page, and a writer waits for a pinned page that such a reader has mapped. After 2 s they get the usual message.
Every write hides the page. A reader then takes write access from all but itself, so one instruction can still have both mappings.

**Cost.** Beside a lasting pin such a reader or writer now hangs, as another node's does. So does a `process_vm_writev` from a page's read-only attachment to its writable one.

**Tests.** `test_so_does_a_reader_of_its_own_node_whose_mapping_is_private` in `clients.pins`, and `test_no_copy_can_be_made_of_a_page_that_a_writer_with_both_attachments_can_change`. A forced store faults where a driver's pin does not, so the second checks the page tables for the state in which a pin would make a stale copy.

## Both attachments and a device are refused
A process with both attachments could miss its own stores, as `pinned-read-only-stale`. A lasting pin needs a driver, and so an open device. The shim now ends a process with status 125 as soon as it has all three, before the `shmat`, `open` or `recvmsg` that completes them has returned. Terminals, `/dev/fuse`, `/dev/null` and its kin do not count.

**Cost.** A privileged program that has both attachments and a device is refused even if it would never pin. Only a process that has had a private attachment is looked at.

**Test.** `test_a_process_with_both_attachments_and_a_device_is_refused_before_it_can_pin` in `memory.private_copies`. No real driver was tried.

At first, only consoles, built-in serial ports and pseudoterminals counted as terminals. A model tester found that a job on a hypervisor's console or a USB serial port was refused. Those now count too, as `Drivers.TerminalsPinNothing` checks. A terminal whose driver has another number is still refused.

The tester also saw one child in 1,600 refused though its program had opened no device. It had inherited Keyspan's own `/dev/userfaultfd`, by a `fork` during another thread's first attach. That device pins nothing, and no longer counts where the job's `/dev` shows it. In a race for it, 11 children inherited it before the fix and were refused, and 11 after it went on.

## What is left
The shim does not see a device that comes by a library's inline `open`, by `pidfd_getfd`, or through a static program's socket. It cannot look under a program's own seccomp filter, or list descriptors without `/proc`.

An exact fix needs a shared mapping that a userfaultfd guards, and through which a process that has dropped its rights cannot write. [A probe](pinned-read-only-attachment.c.txt) on Linux 7.3 found none:

| Mapping | Result |
|---|---|
| of a read-only descriptor, or of a file with `F_SEAL_FUTURE_WRITE` | A userfaultfd refuses it with EPERM. |
| of a writable descriptor, with `mseal` | `mprotect` fails, but so does `munmap`, so it could never be detached. |
| of a writable descriptor, with every store refused at its fault | After `setuid`, `remap_file_pages` gives a mapping with no guard, and a store reaches the file. `MADV_REMOVE` wipes a page too. |

The other ways each break something that works today, so **nothing is left that we would keep.**

| Idea | What stands against it |
|---|---|
| Make the process take turns with itself | One `movs` needs both mappings at once, so it would hang or be refused. Stepping it with ptrace moves a threaded program's signals. |
| Give each such reader a file of its own | We had called this exact, and were wrong. Its own stores go to the other file with no fault, so it is the same as taking turns. |
| Map the read-only attachment shared while the process has a writable one | By the probe, it could write after it had detached that one and dropped its rights. So each `shmat` and `shmdt` would have to replace mappings under running threads, with their protections and locks. |
| Make the pin fail, by a mapping that is only executable | Direct writes from it and futex waits would fail too. |
| Refuse both attachments to every privileged process | It ends the row, and refuses a plain use of System V to root, which the conformance cases make. |
