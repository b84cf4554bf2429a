# kill gave EAGAIN while the target's node lost its programs

The model tester cluster found it: 20 of 120 pollers got EAGAIN, which Linux's `kill` never gives, when the target's warden was killed.
The relay that sends the signal died with the pid namespace, and its death was reported as EAGAIN.

A killed relay is now started again, and the next try finds the namespace gone and gives ESRCH. The agents' bounds on signals
under way gave EAGAIN too, so the shim now asks again after a millisecond. `sigqueue` may give EAGAIN on Linux, and still does.

There was a second way to lose a relay. It runs in the agent's cgroup, so a freeze took it for a program that had escaped, killed it
and logged an error. The warden now knows it by abi/relay_mark.h.

There is no cost. Tests: `test_kill_gives_esrch_when_the_targets_node_loses_its_programs` in tests/clients/test_identities.py, and
`test_a_freeze_does_not_take_a_signals_relay_for_a_program` in tests/cli/test_warden.py.
