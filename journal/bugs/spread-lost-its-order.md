# A spread worker's signals, input and end each went their own way

**Found by** model testers, in plain use or with 1 ms of delay. The tests are in `spread.order`, and the last row's is in `spread.suite`.

| Cases, each with the prefix `spread-` | How it showed | Cause | Fix |
|---|---|---|---|
| eof-beats-signal | A cancelled worker published a partial result. | Signals queued, and data passed them. | The stand-in passes on its signals before each piece of news, and its agent keeps both in one queue. |
| killed-worker-starts | A killed worker took a later task. | Signals were passed on only once it ran. | The runner holds it at its exec until they have come. |
| post-outruns-input | A `sigqueue` came after a later post. | It was not flushed. | It is. |
| timeout-leaves-child | A script's step outlived `timeout`. | A fork does not pass pending signals to the heir. | The stand-in hands them over after the fork. |
| leftovers-miss-signals | `killpg` missed an ended worker's child. | The agent forgot the worker at its first end. | It keeps it until the last, and watches the heir for stops. |
| killpg-misses-group | Only the leader was signalled. | Both the leader's node and the origin took the group to be the leader's alone. | Both go through the origin's group. |
| signal-hits-children | `kill $(pidof worker)` hit its children. | The witness had the worker's arguments. | It and the heir overwrite them. |
| death-signal-never-comes | A worker outlived its master. | Its real parent is the runner. | The stand-in makes the `prctl`. |
| dead-worker-runs-on | After a crash, a worker that was called gone took a message. | ESRCH came from the map alone. | Every node is first asked to reap that node's guests. |

The new tests found one more: a signal that a process had sent to itself before its exec was dropped as the stand-in's own.
By reading, a SIGSTOP for a starting worker with a log could wait for ever, since the start needed the stopped stand-in. It no longer waits. Its test did not show that on the old code.

**Cost.** A start takes one more round trip, and input waits a round trip for each signal ahead of it. After an expulsion, a node's first ESRCH for a pid with no owner asks all nodes, and waits for silent ones. Nothing was measured.

**Wrong guesses.** A guest's filter heeds no mark, so the runner's own `PR_SET_PDEATHSIG` went to the stand-in, which then died with its parent. Routing a `killpg` to the origin was not enough, since the origin passed it straight back to the leader.

The one queue deadlocked about 1 nested job in 100. An inner worker's signal for its parent is sent by its stand-in, whose `poll` was waiting behind that very signal. News now passes such a signal.

**Open.** News that passes an inner worker's signal also passes any others that are queued behind it. A real-time signal for the group can reach an ended worker's children twice, if it falls just after the heir's fork.
