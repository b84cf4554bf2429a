# Two racing sem_unlink calls both succeeded

A known limit, scripted by the model tester `leads`: 1,538 successes for 1,000 names. `sem_unlink` looked up the segment and sent
`IPC_RMID`, which succeeds again for as long as anyone has the segment attached.

It now sends a command of its own, which the segment's home grants only once. A compare-and-swap in the page would not have done: an
owner may unlink a semaphore that it has no right to open.

`test_one_of_racing_unlinks_succeeds` in `clients.named_semaphores` shows it. The fix costs nothing.
