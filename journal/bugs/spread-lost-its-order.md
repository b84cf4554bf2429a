# A spread worker's signals, input and end each went their own way

**Found by** model testers, in plain use or with 1 ms of delay. The tests are in `spread.order` and `spread.suite`.

**The design.** Whatever the origin has for a worker goes in one queue, in which a signal holds up what follows until the worker has it. That mended these:

- [spread-eof-beats-signal](spread-eof-beats-signal.md)
- [spread-killed-worker-starts](spread-killed-worker-starts.md)
- [spread-timeout-leaves-child](spread-timeout-leaves-child.md)
- [spread-leftovers-miss-signals](spread-leftovers-miss-signals.md)
- [spread-killpg-misses-group](spread-killpg-misses-group.md)
- [spread-signal-hits-children](spread-signal-hits-children.md)
- [spread-death-signal-never-comes](spread-death-signal-never-comes.md)
- [spread-dead-worker-runs-on](spread-dead-worker-runs-on.md)
- [spread-post-outruns-input](spread-post-outruns-input.md)

The new tests found one more: a signal that a process had sent to itself before its exec was dropped as the stand-in's own.
By reading, a SIGSTOP for a starting worker with a log could wait for ever, since the start needed the stopped stand-in. It no longer waits. Its test did not show that on the old code.

**Cost.** A start takes one more round trip, and input waits a round trip for each signal ahead of it. After an expulsion, a node's first ESRCH for a pid with no owner asks all nodes, and waits for silent ones. Nothing was measured.

**Wrong guesses.** A guest's filter heeds no mark, so the runner's own `PR_SET_PDEATHSIG` went to the stand-in, which then died with its parent. Routing a `killpg` to the origin was not enough, since the origin passed it straight back to the leader.

The one queue deadlocked about 1 nested job in 100. An inner worker's signal for its parent is sent by its stand-in, whose `poll` was waiting behind that very signal. News now passes such a signal.

That [let it pass others too](spread-input-overtakes-signal.md).

**Open.** A real-time signal for the group can reach an ended worker's children twice, if it falls just after the heir's fork.
