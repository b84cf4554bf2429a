# SIGKILL did not end a process at a hot page

Found by the model tester `hot`.

## How it showed
A process that added to a hot counter outlived `kill -9` for as long as its node was cut off, or another node kept the page in a pipe.

## Cause
The agent holds a killed thread at its exit until the shard has answered, so that no store follows a death. Nothing limited that wait, and the kill withdrew only an execution that was parked on a lock.

## Fix
A kill now has the shard decline whatever of that node is still queued in the extent, which takes one round trip. If the shard is silent for 600 ms, the thread is left to die.

Letting go alone would have been a new bug: the store could land after the process's undo had passed its lock on. So an execution that stores counts as a call of its process, and the undo waits for its answer.
A store could still reach the page after its death had been seen, until [commands got an age limit](late-hot-write.md).

## Tests and cost
`test_a_kill_needs_no_answer_from_the_shard` in `memory.pinned`, and `Parking.AKilledThreadDoesNotWaitForAPageThatIsHeldElsewhere` in `unit.pages`. When a whole node's programs are killed, one that is at a hot page takes 0.4 s longer to go.
