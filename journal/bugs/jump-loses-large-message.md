# A handler that jumps out of `msgrcv` loses a large message

Found by a model tester, in [held calls](../decisions/held-calls.md). A receiver had a 1 ms timer whose handler calls `siglongjmp`, and looked in its buffer after each jump. Of 1,500 messages of 60,000 bytes, a dynamic program lost 448 and a static one 603. Linux and 0.5.0 lost none, and no message of 100 bytes was lost.

**Cause.** An ioctl carries 16,383 bytes. The first one takes a larger message from its queue, and later ones fetch it. A signal that comes at any time during the first has its handler run before the fetch, so the gap is a whole round trip.

**Open.** Two ideas have not been tried. The agent could keep the message for that thread's next `msgrcv`, which would not help other receivers. Or the first ioctl could only report that a large message is ready, and the shim take it with signals blocked.

**Test.** `test_a_handler_that_jumps_loses_no_message` in `clients.receivers`. It is a race, so its expected failure is not strict.
