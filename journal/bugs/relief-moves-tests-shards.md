# Tests' brief cuts got their victim relieved

**Symptom.** A model tester watched the council's log during `clients.ends`, `clients.exits` and `clients.held_calls`. In four of their clusters the victim's node was [relieved](../decisions/relieving-slow-nodes.md) as lossy, about 6 s after the start.
No test failed in that run. But these tests choose objects whose chains avoid the victim, and when a relief ends, shards move to it beneath whichever test is running. Until then, no chain that includes it can be found.

**Cause.** They delay a node's news by cutting it off for 30 to 200 ms, several times a second, and share one cluster. To the council that is a link which loses packets, and it is right.

**Fix.** Every cluster of the `world` fixture has `relieve_slow_nodes = false`, and the fixture asserts that. Other tests keep the default. Noise alone relieved nobody: six idle clusters ran for 70 s on four overloaded cores.
