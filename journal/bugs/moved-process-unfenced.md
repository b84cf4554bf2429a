# A process that changed cgroup ran on after its undo was applied

**Found by** the model tester `cluster`, in 0.4.0.

**How it showed.** A program held a SEM_UNDO lock and read a segment. Something wrote its pid to another `cgroup.procs`, and its node was cut off.
Another node got the lock and stored a new value, while the old holder read the old one about 900 times in a second.

**Cause.** The warden kills what the freezer would miss, and there were two holes in that.

- It read `/proc/PID/cgroup`, which describes the main thread. A move leaves an ended main thread where it was, so a process whose `main` had called `pthread_exit` looked as if it were still inside.
- It looked once, as it froze. A move out of a frozen cgroup thaws the process.

A third hole came from asking what else could keep the warden from acting. It ran at real-time priority 50 on the agent's cores, so a program at a higher priority there starved both it and init, and ran past the lease.

**Fix.** The warden judges a process by its first live thread. A BPF program on the tracepoint `cgroup_attach_task` wakes it at every move on the machine, and while the node is frozen it then looks again. It and init run
at the top priority, on every core that their cpuset allows.

**Tests.** In `tests/cli/test_warden.py`: `test_a_program_moved_out_of_its_cgroup_is_killed_instead_of_frozen[spin-without-main-thread]`, `test_a_frozen_program_that_is_moved_out_is_killed` and
`test_a_real_time_program_cannot_keep_the_warden_from_its_core`.

**Cost.** One more BPF program for each node, which runs only at a move.

**A wrong guess.** The first version read the ring through libbpf. It passed with a lone warden and crashed in a real agent: the warden drops the large anonymous mappings that it inherits, and libbpf's reader lived in one.

**Still open.** A frozen process [runs for an instant](moved-while-frozen.md) after it is moved.
