# A waiting thread got each signal half a second late

The shim no longer maps a page or holds signals back for each futex wait. Waits now use [a lasting view](futex-wait-loses-page.md#a-lasting-view), and the kernel deals with their signals.

Found by the model tester `b3-calls`, in [an earlier fix](futex-wait-takes-others-eintr.md). A static program's first thread blocked every signal by a raw system call, and a worker in `sem_wait` on a segment got 3 ticks of 40. It was never released.

**Cause.** Such a mask was taken to mean that the first thread is in the shim, and will come for the signal.

**Fix.** It is the program's own if that thread sleeps outside the shim's code. `test_no_signal_is_held_back_for_a_first_thread_that_blocks_them_all` shows it.

**Cost, and what is left.** Two more reads of `/proc` while a signal is pending under that mask. [The delay stays](full-mask-still-delays.md) if the first thread never sleeps, or the process cannot be dumped.
