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

**What was left.** A node whose clock is ahead, and whose claim is delayed too. Nothing else tells a late claim from a late offer, after which the message was rightly the dead thread's.
That needs a real sleeper: a call that got its offer as it arrived [always leaves it](call-outruns-signal.md).

**An attempt without wall clocks failed.** The claim dated the death by the home's steady clock, as the offer had shown it. That date is never too late, but an offer that a cut has delayed makes it too early.
A sleeper that was served and then killed gave its message back, and all 12 cluster cases of `test_any_sleeper_keeps_what_it_was_served` failed.

**Verdict.** A node and a home see only the sum of the two delays, so no dating can get both cases right unless their clocks agree. Every take of a message has an offer and a claim already.

**The fix.** Deaths are no longer dated. A send or a post [waits until its sleeper's node has looked at the thread](../decisions/waker-waits-for-the-look.md), so a thread that is found dead can always give way.
`test_a_killed_sleeper_takes_nothing_later_though_its_clock_is_ahead` in `clients.overtaken_calls` shows it.
