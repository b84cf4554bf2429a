# A server with many short threads got ENOMEM

Found by the model tester `clients`, near request 4,070 of a server with 32 lasting threads.

**Cause.** Each new thread frees the seats of a few ended ones. Its place was a counter modulo the table's size, and both grew in step, so it looked at the same four live seats for ever.

**Fix.** The place is a cursor that wraps, and a thread looks at every seat before it is refused.

**Test.** `test_ended_threads_use_up_no_slots`.

**Cost.** None.
