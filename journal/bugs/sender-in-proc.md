# A process that signalled another node looked dead there

The model tester clients found it. A signal from another node is delivered by a short-lived relay that bears the sender's pid.
Meanwhile `/proc/PID` showed `keyspand`, then a zombie, then ESRCH: 53 of 1,276 looks, with one `kill(pid, 0)` a millisecond.
The shim turned to the real process only after ENOENT.

The relay cannot do without that pid, since the kernel lets nobody forge `si_pid` for `kill`. But it can be recognised: nothing
else has both a parent outside the node and no exit signal (abi/relay_mark.h). The shim and the tracer now review any look at
`/proc/PID`, whatever its result, and the kernel's answer stands only if the pid is a program of this node or in its range.
A listing of `/proc` leaves relays out, or `ps -p` would show the process twice.

We did not check paths before the call, since a bad pointer would then crash instead of giving EFAULT.

It costs about seven system calls for each look at `/proc/PID` and each process in a listing of `/proc`, and one for a relative path
that starts with a number. Other paths are only scanned. A successful look through a symbolic link to `/proc` is not reviewed.

Test: `test_a_process_that_sends_signals_here_still_looks_like_itself` in tests/clients/test_identities.py.
