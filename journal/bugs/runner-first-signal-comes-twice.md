# A signal for `keyspan run`, and then for each of its processes, can arrive twice

**Found by** the model tester `t3-clients`, beside [scheduler-signal-comes-twice](scheduler-signal-comes-twice.md): `systemctl stop` cost 1 checkpoint of 5. **Open.**

**Cause.** systemd signals a unit's main process first. `keyspan run` may pass that on before the witness and the program have their own copies.

**Why it stays.** At that moment nothing tells this sender from one that signals `keyspan run` alone, so only a wait could help. A wait was not built. It would delay every signal, and make a loss certain
wherever the witness gets a copy and the program does not: `pkill keyspan`, or a sender that overlooks the child cgroup. In the program's cgroup the witness would be frozen with it, and could not answer.

**Way round.** `KillMode=mixed` signals only the main process. It was not run.

**Test.** `test_a_signal_for_each_process_arrives_once_if_the_runner_is_first` in `tests/clients/test_launchers.py` is expected to fail.
