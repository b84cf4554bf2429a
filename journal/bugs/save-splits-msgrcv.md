# A snapshot lost a message on its way into a segment

A model tester found this in 0.6.0, and again after [the hold was made still](save-misses-woken-calls.md). A receiver's buffer was in a segment. After a restore its message was neither there nor in the queue.

- **Cause:** The pages were held first. A receive that committed before the objects were held then waited for its page.
- **Fix:** The home counts such a message as in transit until the receiver's node says that it is stored, and answers a hold only when none is. A space that has had one has its objects held first. The shim says so with one more call. If the thread stops or sleeps before that, the agent's sweep says so.
- **Test:** `test_a_message_for_a_segment_is_saved_there_or_in_its_queue`, which also caught a first version that missed a static program's stop.
- **Cost:** A receive into a segment takes a second trip to its agent, and one more command that nobody waits for. Not measured.

The agent [now writes such a message itself](killed-receiver-skips-segment.md), which replaced that call and the sweep.
