# A node that was cut off for a moment said that a live process did not exist

**Found by** the model tester `clients`, in 0.4.0.

**How it showed.** A node returned while a watchdog's node was cut off for 0.8 s. The watchdog got one of the newcomer's pids from a file, and `kill -0` gave ESRCH at once.

**Cause.** A pid in no member's range was answered from the local map, which may be a lease old.

**Fix.** Such an answer waits until the map is known to be current, and then looks again. That needed no new message. The leader grants a renewal only after making sure of its office, and the grant names its map's version. So a node asks
for a renewal at once, and waits for that version.

**Test.** `test_a_node_that_has_not_heard_of_another_does_not_call_its_processes_dead` in `tests/cli/test_stale_agents.py`.

**Cost.** `kill` or a look in `/proc` for a pid that no node owns, such as one of a dead machine, takes one of the council's heartbeats, about 50 ms, where it took microseconds. Askers on one node share the wait.
