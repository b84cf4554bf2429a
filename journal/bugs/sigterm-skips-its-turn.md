# A signalled agent gave up before its turn, and took its vote with it

A model tester found this in 0.6.0.

**How it showed.** The last listed machine got SIGTERM behind a stop that found no room. It ended with status 0, and all programs froze.

**Cause.** Only the command's path knew that waiting for a turn uses no patience.

**Fix.** Both paths ask `Drains::awaits_turn`. A stop that gives up with copies fails whenever two other nodes stay.

**Test.** `test_a_signalled_voter_waits_for_its_turn_behind_a_stop_that_finds_no_room` in tests/cli/test_waiting_stops.py, which fails on 0.6.0.

**Cost, and what is left.** Such a stop can wait 70 s for each stuck one before it. While an earlier loss is unrepaired, a voter still gives up after 30 s.

**A wrong guess.** The first version hung `test_a_stop_waits_while_bytes_move_and_fails_when_none_do`, and a longer wait for voters was blamed. The cause was that the command trusted a map that no council kept up to date.
