# A call on its way takes what was posted after its thread's signal

This is open, as `call-outruns-signal`.

**The problem.** A process signals a thread whose `semop` is on its way, and then posts. If the post reaches the home first, the call takes it. A handler that jumps or exits then never sees that result.
Linux has the same race until the signalled thread gets a core. Here it lasts until the call [expires](../decisions/three-hops.md#an-alarm), which is four usual calls and at least 5 ms.
In 0.5.0 it lasted one round trip, because the home asked the node before each take. A handler that returns sees nothing wrong.

| Option | Why it was not built |
|---|---|
| Give a call one round trip to live if its process has any handler, as with [its own alarm](alarm-jump-loses-message.md). | Every gfortran program has handlers. Each take that was slower than usual would be sent twice, just when the cluster is busy. |
| Make `kill` wait for its target's call whatever the signal. | It does so for the signals that usually end a process. The others would each cost a call to the agent, and signals from outside Keyspan would keep the race. |
| Ask the node before each take. | That is the two hops which held calls removed, and it leaves a round trip of the race. |

**Test.** `test_a_signalled_call_leaves_what_is_posted_later_on_a_slow_network` in `clients.held_calls` is expected to fail. It delays the caller's node by 60 ms, since a test cannot aim at 5 ms.
