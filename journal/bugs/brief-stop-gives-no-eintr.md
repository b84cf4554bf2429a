# A threaded program's `semop` slept on after a brief stop

**How it showed.** A process outside Keyspan sent SIGSTOP and then SIGCONT. Linux fails a sleeping `semop` with EINTR, and Keyspan's went on sleeping.

**Cause.** The shim slept in `sigtimedwait`. Among threads its EINTR could also mean that another thread had taken a signal, so it was ignored. The agent saw only stops that lasted until its next sweep.

**Fix.** [The kernel holds the caller](../decisions/held-calls.md), so the stop cannot happen before the agent has heard of it.

**Test.** `test_a_stop_from_outside_interrupts_a_threaded_programs_semop` in `clients.signals`.
