# A spread worker's death signal killed its children, or came wrongly

**Found by** a model tester, after [the stand-in began to make the `prctl`](spread-lost-its-order.md).

**Cause.** SIGKILL ended the stand-in, which takes all descendants along. And a change of user clears the setting: the worker's change did not, while the stand-in's own did.

**Fix.** The stand-in asks for a signal that libc reserves, and passes the worker's on in its place. It asks again after a change of user. The runner drops the signal if the worker's ids have changed, and looks before each call that could change them back. The agent acts for a stand-in that is stopped.

**Test.** The jobs `a_fatal_death_signal_ends_a_stopped_worker_too_and_spares_its_child` and `a_change_of_user_clears_only_an_earlier_death_signal` in `spread.order`.

**Cost.** Six more calls are held. By reading, a change and its reversal are missed if they are made with `setfsuid`, or by a worker with no forwarded file.
