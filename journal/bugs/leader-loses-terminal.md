# A program lost its terminal at `setpgid(0, 0)`

A model tester found this in 0.6.0.

**How it showed.** From a shell, Earthworm's `startstop` got EIO, and `keyspan run -- timeout 20 head -1` read nothing.

**Cause.** On Linux the program leads its group already. Here `keyspan run` does, so the call made a background group.

**Fix.** The new group takes the terminal. `keyspan run` passes its stops up to the shell, and the terminal and SIGCONT down after `fg`.

The tester proposed to let the call change nothing. By reading, that breaks an interactive shell, `waitpid` for the group, and `killpg` from another node, which all need the group to exist.

**Test.** `test_a_leader_that_calls_setpgid_keeps_its_terminal_and_job_control` and the next in tests/clients/test_groups.py.

**Cost, and what is left.** A pipeline's other members need the terminal too, and a static program's call is not seen. Those get it only when the program itself is stopped for using it. Children that were forked before the call stay in the old group.
