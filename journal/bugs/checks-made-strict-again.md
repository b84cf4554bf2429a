# Checks that had been loosened, or had stopped reaching their subject

**Found by** model testers, who compared each changed test with the one before it. They ran no mutations, so each suspicion was tried here first.

| Check | What was wrong | Now |
|---|---|---|
| `full-queue-recovers` | Its load had more to spare than in 0.6.0. | [It has the old margin](full-queue-eased.md#since-the-claims). |
| The history checker | Any receiver that died in its call excused a message, even one that began after its node was cut off. All messages had 64 bytes. | Both calls must have begun while a text could reach that node. tests/faults/deaf_test.py adds cuts of what a node receives and of its TCP, with 4 KB messages. Its three cuts fail on 0.6.0. |
| The sweepers under faults | Their SIGBUS handler jumps, so [no loop of theirs was proven](signal-cuts-proof.md) any more. | `test_proven_loops_under_random_faults` stores from a child that has no such handler. It begins its faults only once a loop has rewritten 96 saved pages in under 48 waits. |
| `slab-swept-in-bands-is-saved` | It passed with [the rule of releases in a row](lazy-run-not-in-a-row.md) taken out. Every sweep stored the same value, so the rule of unchanged pages hid the other. | Each sweep stores its own number. Without the rule, four seeds of four fail. |
| `Twin.ParkingChangesNothing` | It showed every sleeper asleep at each quiet point, so it no longer tried sleepers that nobody has seen. | Sets run as in 0.6.0. Queues still need the look: in seed 67 an unseen receiver restarts, as if its signal had come before its call, which no program can tell from Linux. |
| `expect_enough_copies` | It allowed any short chain once fewer than three nodes were staying. | Such a chain must have every node that stays. 0.6.0's rule cannot return, since [it froze the cluster](three-copies-stop-freezes.md). |
| `count_losses` in tests/clients/test_pins.py | It gave each of 200 transfers a minute. | They have a minute in all again. The slowest case took 8 s at a load of 50 on 32 cores. |
| `test_a_signalled_voter_waits_for_its_turn_behind_a_stop_that_finds_no_room` | A turn that never came passed. | The turn must come. |

The case `late-zero` cannot run, since a killed process is not reaped during a cut. Two unit tests still cover [its race](late-zero.md).

**Left as they are.** These bound only speed, and each new bound is the recorded cost of a fix: five counts of hops, and the saves that a private run takes to be learnt. `test_a_mutex_in_a_pinned_page_wakes_its_sleepers` still replaces lockers that have queued up, but it checks the sum of all of them.

**Cost.** About two more minutes of fault tests, which run beside the others.
