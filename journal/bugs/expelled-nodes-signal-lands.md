# A signal arrived long after its sender had been declared dead

**Found by** the model tester `t4-core`.

**How it showed.** A watchdog's node was cut off, so its worker's beats stopped and it called `kill`. The node was expelled: the worker saw the watchdog's lock undone and its pid gone, and went on. When the cut healed, up to 65 s later, the worker died of that SIGKILL.

**Cause.** A link outlives an expulsion, and sends its notes again at the heal. The note named the receiver's incarnation, but not the sender's.
The kind has a second member: a sender that was killed during a short cut was reaped, and its undo applied, while its signal was still on the way.

**Fix.** The note names its sender's incarnation. Unless the map trusts that one, the receiver brings its map up to date, and drops the signal if the sender is expelled.
And a signal counts as work of its process, as a call does, so the process's end is shown only after the answer.

**Tests.** The two in tests/cli/test_late_signals.py. Both failed before.

**Cost.** A suspected node's signal takes a round trip to the council's leader. The rest is [a delay](killed-signaller-holds-its-node.md), for a process that dies inside `kill`.
