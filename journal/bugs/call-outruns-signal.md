# A call on its way takes what was posted after its thread's signal

**The problem.** A process signals a thread whose `semop` is on its way, and then posts. If the post reaches the home first, the call takes it. A handler that jumps or exits then never sees that result.
Linux has the same race until the signalled thread gets a core. Here it lasted until the call [expires](../decisions/three-hops.md#an-alarm), which is four usual calls and at least 5 ms.
In 0.5.0 it lasted one round trip, because the home asked the node before each take. A handler that returns sees nothing wrong.

| Option | Why it was not built |
|---|---|
| Give a call one round trip to live if its process has any handler, as with [its own alarm](alarm-jump-loses-message.md). | Every gfortran program has handlers. Each take that was slower than usual would be sent twice, just when the cluster is busy. |
| Make `kill` wait for its target's call whatever the signal. | It does so for the signals that usually end a process. The others would each cost a call to the agent, and signals from outside Keyspan would keep the race. |
| Ask the node before each take. | That is the two hops which held calls removed, and it leaves a round trip of the race. |

**Fix.** The home dates each rise and fall of a semaphore, and the last time that a queue lacked room. A call that left its node before the change that lets it succeed becomes a sleeper, with an offer at once.
Its node looks at the thread after that change, so it sees every earlier signal. The table's last row is true only of a question that reserves nothing. A call that crosses no such change still takes three hops.

**What failed.** One date for a whole set made the takes of a barrier wait for each other: a simulated stencil's step took 39 hops, where its bound is 24.

**Test.** `test_a_signalled_call_leaves_what_comes_later_on_a_slow_network` in `clients.overtaken_calls`.

**Cost.** A simulated barrier's step takes seven hops in place of six, since its master's take crosses the arrivals.

**A clock that is ahead.** The call's date was at first from its node's wall clock, so the gap was as long as that clock's lead. Now every answer and offer carries the head's steady clock.
The node adds the time since it heard that, less 0.1% for drift. Such a date is never too late, and one from an earlier epoch, or none, is before everything. A killed or stopped caller that got its offer as it arrived always leaves it.
An offer for every take was not needed. The test is `test_a_signalled_call_leaves_what_comes_later_though_its_clock_is_ahead`.

That costs an offer for a node's first take at a home, or after a move, and for one that follows a post by less than an answer's trip.
