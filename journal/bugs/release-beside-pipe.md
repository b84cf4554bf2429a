# A release went ahead without a page that the kernel held for I/O

**Found by** the model tester `leads`, from a limit that the manual of 0.4.0 stated.

**How it showed.** A program wrote a page, gave it to a pipe with `vmsplice`, and announced it. A crash a second later kept the message and lost the page. A direct write to a slow disk did the same after 10 ms.

**Cause.** A held page cannot be saved, since the holder may be writing it, and a reference does not say which way its data goes. Waiting for a pipe can deadlock, so releases gave up.

**Fix.**

| Holder | Now |
|---|---|
| `vmsplice`, also in static programs, and libc's zero-copy sends | The shim gives the kernel a copy, so no page is held. |
| any other plain reference | [The release waits](slow-exit.md). |
| a pin, while a thread waits in a write of that page to a file | The release waits. [libc's direct writes save first](direct-writes-stop-releases.md). |
| any other pin | The release waits for a second. Then the page counts as still being written, which is true of a read and of registered memory. |

**Tests.** In `tests/clients/test_pins.py`, `test_a_page_that_was_given_to_a_pipe_is_saved_at_a_release` and `test_a_release_waits_for_a_transfer_out_of_a_written_page`. In `tests/memory/test_releases.py`,
`test_a_zero_copy_send_that_nobody_reads_holds_up_no_save`.

**Cost.** Those calls copy their data, and their reader no longer sees stores made after the call. The first release beside a long read or registered memory takes a second.

**Left open then, and since fixed.** [A slow asynchronous write](release-passes-slow-aio.md), and [transfers that the shim does not see](direct-writes-stop-releases.md). A release now waits for every pin.

**Rejected.** Saving a snapshot and serving it after a crash would give a stale page if the holder was writing. Replacing the held page with a copy would drop that holder's data with no crash at all.
