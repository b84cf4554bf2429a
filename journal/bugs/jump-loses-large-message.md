# A handler that jumps out of `msgrcv` loses a large message

Found by a model tester, in [held calls](../decisions/held-calls.md). A receiver had a 1 ms timer whose handler calls `siglongjmp`, and looked in its buffer after each jump. Of 1,500 messages of 60,000 bytes, a dynamic program lost 448 and a static one 603. Linux and 0.5.0 lost none, and no message of 100 bytes was lost.

**Cause.** An ioctl carries 16,383 bytes. The first one takes a larger message from its queue, and later ones fetch it. A signal that comes at any time during the first has its handler run before the fetch, so the gap is a whole round trip.

**Fix.** While the thread is still held, the agent writes all but the first 16,383 bytes with `process_vm_writev`, at the address that the kernel reports for the ioctl. The answer carries the start. This covers `GETALL` and static programs too.

That was first rejected because a program can stall such a write for ever. So another thread makes it, and the loop waits a few milliseconds at most. After that only the caller waits, and a killed one for about ten seconds.

| Rejected without being built | Why |
|---|---|
| Keep the message for the thread's next `msgrcv` | It does not help other receivers. |
| Report that a large message is ready, then take it with signals blocked | The sleeper loses its place in between. |
| A direct `read` in place of the ioctl | It pins the buffer's pages throughout the sleep. |

**Refused.** No other process can write `memfd_secret`'s or a device's memory. So the agent tries the buffer of a large message before it claims it, as it does one in a segment. If that fails, the call gives EFAULT and prints why, and the message stays in its queue.
A buffer in anonymous memory needs no try, which a BPF program finds out. With a try for every buffer, a send and a receive of 60 KB took about half as long again on a loaded machine.
The try also makes a `MAP_GROWSDOWN` mapping grow. A buffer that is not mapped writable drops its message, as on Linux.
At first the shim fetched such an output in pieces, so a handler that jumped could still lose it in silence. Next the write just failed, which dropped a message that Linux delivers.
A try in the shim was rejected, unbuilt: it would cost every call with a large buffer, and a program's own seccomp filter may forbid it.
A write beyond a user's 256 stalled ones, or with no thread to make it, used to count as failed. It now waits its turn. No test stalls so many.

**Tests.** `test_a_handler_that_jumps_loses_no_message` in `clients.receivers`, and `test_a_handler_that_jumps_finds_all_of_a_large_output` in `clients.held_calls`, which covers `GETALL` and buffers in segments.
`test_a_large_output_in_secret_memory_is_refused` and the next cover the refusal and the growth.
