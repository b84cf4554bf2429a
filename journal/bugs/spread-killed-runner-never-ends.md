# A killed runner never ended while it read a mapped input

**Found by** a model tester. A worker mapped its forwarded input and wrote it out, and its runner got SIGKILL. Neither the runner nor the job ended, for 9 of 12 runners. 0.6.0 passes.

**Cause.** The thread that copies buffers waited for a page of the mapping, which the dead first thread was to serve. Only closing `/dev/fuse` ends such a wait, and the waiting thread kept that open. `Copier::refresh` guarded against this, but `fetch` and `store` did not.

**Fix.** That thread has its own table of descriptors, with only its eventfd and the filter's listener. This replaces the guard in `refresh`.

**Test.** `test_a_runner_can_be_killed_while_its_worker_writes_from_a_mapped_input` in `spread.overtaking` ran into its time-out without the fix. If it fails, it aborts the runner's FUSE connection.

**Cost.** One `fcntl` for each copy.

**Rejected.** Passing each copy on to a thread with no descriptors. That would put a wake-up between the check that the call is alive and the store into its buffer.
