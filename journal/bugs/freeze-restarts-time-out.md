# A freeze started a wait's time-out again

Known since [the freeze was built](../decisions/freeze-and-fence.md). An `epoll_wait` of 6 s that was frozen after 2 s took 8 s.

**Cause.** The warden restarts a call that the freezer has given EINTR. The kernel keeps no deadline for these calls, and the warden cannot see when one began.

**Fix.** The shim notes when a timed `epoll_wait`, `epoll_pwait`, `epoll_pwait2` or `sigtimedwait` begins, and leaves a mark on the stack. The warden finds the mark, clears it, and restarts the call with a time-out of zero.
So a handler that is due at the thaw still gives EINTR. Otherwise the shim waits for the true rest. If the warden finds no mark, the call is restarted whole, as before.

**Tests.** `test_a_freeze_does_not_start_a_time_out_again` reads the time-out that the kernel has after each of two freezes. `test_nor_does_it_end_one_early` guards the other side.

**Cost.** One reading of the clock for each such call.

**Ruled out by reasoning.** A mark in an argument does not pass libc, and calling the kernel directly would pass other preloaded libraries by. `/proc/PID/sched` shows when a thread last ran, but the freeze overwrites that.
A BPF program could catch the timer as it is cancelled, but must be attached just before the freeze, and the fence does not wait.

## Still open: freeze-restarts-time-out

These still end late, never early: a socket's time-out, `io_getevents`, a wait through `syscall` or a sanitizer, and any wait of a dynamic program that is traced or has its own seccomp filter.
For sockets the shim would have to read the clock at every transfer, and the rest cannot be given as an argument. `test_a_freeze_does_not_start_a_sockets_time_out_again` is expected to fail.
