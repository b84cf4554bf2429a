# A receiver that its alarm had killed took a later message

Found by a model tester. It showed in a cut, and behind a long save.

**Cause.** Only a handler made a node refuse an offer.

**Fix.** A fatal signal does too, unless it is one that programs send to end others, such as SIGKILL or SIGTERM. Refusing for those too let a kill take back an earlier send, and failed `test_any_sleeper_keeps_what_it_was_served`. Those deaths are [dated](sibling-exit-takes-message.md).

**Test.** `test_an_alarmed_call_leaves_what_is_posted_later_in_a_cut`.

**Cost.** A sleeper that nobody saw asleep may leave what was posted just before its death. `Twin.ParkingChangesNothing` now looks at its sleepers first.
