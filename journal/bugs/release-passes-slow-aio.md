# A release passes a written page that stays pinned

Fixed: [the release now waits](#the-fix). The first part records why 0.5.0 let it pass.

**Found** while fixing [releases beside held pages](release-beside-pipe.md).

**How it shows.** A program writes a page and announces it while an asynchronous write, a read or a device has had it pinned for a second. A crash before the pin ends loses the page, with SIGBUS.

**Cause.** A pinned page may still change, so it cannot be saved, and the pin may never end, so the release cannot wait.

**Partly fixed.** `io_submit` [saves the node's pages first](direct-writes-stop-releases.md), so what was written before the request is safe. What is left is a store to a page during its transfer, and a dynamic program's inline `io_submit`, as old versions of libaio make it. For a read or a device the page really is being written.

**An attempt at the inline call, undone.** The filter reported it, and the tracer had the thread visit the shim first. The case passed. But the model tester `b6-later` showed harm with no fault, even in programs with no segment.
Beside a timer of 1 ms the call restarted all but for ever (`timer-starves-io-submit`). Marking the call after its visit cured that, but not at 200 µs. Under `strace`, 2.5% of such calls gave EINTR (`straced-io-submit-eintr`). And each took 350 µs, against 3.
A failed write with no fault is worse than a loud loss that needs a crash during a stalled transfer.

**An attempt that failed.** A pin that is already there at the first store to a saved page was taken while nobody could write the page, so it is outgoing. We counted such pins at that fault, and had releases wait without limit while the count stayed the same.
The expected failure then passed. But a program that submits a read into the page before its write ends, and releases before the read can end, hung its node's releases, which it does not today: the count is 1 before and after.
A device that has registered a page only to read it would do the same. We undid it.

**For reads, no fix is possible.** The read may end only after the release, so the release cannot wait. If the node then crashes, the others cannot know whether the data arrived and was acted on, so they cannot serve a saved copy.
Take two runs in which the release returns and the node then crashes. In one a device wrote the page just before the crash, and the program saw its transfer end and said so in a file. In the other nothing happened. The device's write takes no fault and
sends no packet, so the survivors are in the same state in both. The copy is stale in the first, so they must refuse it in both. The same holds for memory that a device has registered for writing.

**Why the rest stays.** A release beside a pin can wait, save or pass.

| Choice | Result |
|---|---|
| Wait | A program that has registered a buffer, or whose read ends only after its release, stops its node for ever. |
| Save a snapshot | After a crash others would read it, with no error, without what the device wrote later and the program may have acted on. A loud loss becomes a wrong answer. |
| Tell writes from reads, and wait for writes | The count of pins has no direction, and the kernel keeps no list of a process's requests in flight. It would take a hook on every pin on the machine, at entry points that change between versions. |
| Save a snapshot, and serve it only if it is provably right | It is right if no pin on the page can write. That is known only while no process can write the page either, and a page that was written since it was pinned has had a writable mapping, through which a pin needs no fault. One pin can also end and another begin between two counts. |
| Give the store a fresh copy of a page that was pinned while it was protected | Right for a transfer, but a device that has registered the page to read would go on reading the old one. |
| Have `io_submit` write from a copy | The request's own address comes back in its event, so the shim must change the program's request for the call, and another thread can reap it before it is put back. |
| Save a snapshot, and unmap the page so that the next access asks for it again | The end of a read is news of its data, and comes with no access to the page. |
| Hold a store back until its page's outgoing pins end | Exact for a transfer, but a store to memory that a device has registered to read would never end. |
| Follow each write to its event in the context's ring | It could be exact for kernel AIO, and was not built. The shim would keep a table of writes and scan the ring at every `io_submit`, before it wraps, and the agent would read both. An entry that outlived its write would stop a node for ever beside registered memory. |

## The fix
"No fix is possible" was wrong. It showed that a release cannot both return and be safe, but a release need not return: P0 allows delay, and a disk's read ends by itself. So the first row of that table is now the design.
The one-second pass is deleted, and with it the search of `/proc` for threads that were in a `write`. Waiting needed five more changes.

| Problem | Change |
|---|---|
| One job's registered buffer would stop every job of its node. | A release flushes and awaits only its own key space. The outbox orders its tickets by space, and a forked child's address space inherits its parent's. |
| Reads that overlap on one page never leave a gap. | While a release waits for a page, new write faults on it are held back, in the doubling turns that a recall uses. A page that nobody waits for is not held back. |
| An extent had one write-back with one ticket, so transfers that followed each other through it kept the first release waiting. | Pages that join behind a busy one get a second ticket. |
| A tick stops after 512 pages of work and comes back at once, so three pinned extents would keep the agent spinning. This is by reading. | Each write-back has its own time to retry, which grows to 100 ms. |
| The wait must be traceable. | After 2 s the message names each process that maps the segment. A pin has no owner in the kernel, so it cannot name just one. |

**What it costs.** A program that reads ahead into a segment waits for its disk at each release, as it did before for up to a second. One that keeps a written page registered, or whose read ends only after its release, now hangs, with the message.

**Tests.** `HeldRelease` in `unit.pages`, with and without strict saves. In `clients.pins`: `test_a_release_waits_for_a_transfer_out_of_a_written_page`, `test_the_holder_can_store_meanwhile_and_its_release_waits_for_the_read`,
`test_a_pin_holds_up_only_its_own_key_space_and_its_process_is_named` and `test_transfers_that_always_overlap_hold_up_no_release`. The tests that required a release to pass a pin are gone.
