# A dead caller still took what came later, in five ways

Model testers found these while checking [the dating of deaths](sibling-exit-takes-message.md). In each, a message or post that came after a caller's death vanished.

| How it showed | Cause | Fix |
|---|---|---|
| The dead thread's node sent late. | The claim gave only the death's age, so its own delay made the death seem later. | It also gives the date. The earlier of the two counts. |
| Its agent stalled briefly. | The death was dated when its interrupt was read. | The scheduler knows when the held thread last ran, which was at its death. |
| An earlier message had passed it over in a cut (`passed-over-dead-take-messages`). | The offer was dated by that first turn. | An offer is dated by the object's last change. |
| Its `semop` began in a cut (`expired-dead-call-takes-post`). | The expired call was sent again for a dead thread. | A dead thread's call that could block never leaves its node again. |
| The wall clocks jumped forward in a cut (`clock-step-gives-dead-a-message`). | The death's age was taken from a wall time. | Within an epoch, the head's steady clock must agree too. |

**Tests.** `test_a_jump_of_the_clocks_gives_a_dead_sleeper_nothing`, `test_a_sleeper_that_has_just_died_takes_nothing` and `test_a_caller_that_died_in_a_cut_takes_nothing` in `clients.overtaken_calls`.

**Cost.** A dead sleeper whose offer had lapsed now leaves its message if the queue has changed since. It then seems not to have begun its call.

**What is left.** A node whose clock is ahead, and whose claim is delayed too. Nothing else tells a late claim from a late offer, after which the message was rightly the dead thread's.
