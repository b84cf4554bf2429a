# A signal for a worker's new group could miss its children

**How it showed.** Once in about 170 runs, on busy cores, one of the two processes in `a_master_signals_the_group_that_getpgid_gives_for_its_worker` had not had its group's signal.

**Cause, by reading.** A stand-in learns that a signal was for its group by asking its witness, another member. The kernel signals the members one by one, the newest first. That is normally the witness, but after a worker's `setpgid` the stand-in joins the witness's group.
It can then ask before the sender has reached the witness, and pass the signal on to the worker alone.

**Fix.** Before it asks, the stand-in makes a `setpgid` that fails, but first waits for the lock that the sender holds throughout.

**Not proved.** It takes a sender whose virtual processor stalls in the kernel. 12,000 such signals did not show it, so it has no test of its own, and the failure may have had another cause.
