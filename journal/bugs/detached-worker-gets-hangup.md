# A program that has left its launcher's group still gets that group's signals

**Found by** the model tester `t3-clients`. **Open.**

**How it showed.** A script ran `keyspan run -- setsid worker &`, and its group then got SIGHUP. The worker died. On Linux it survives.

**Cause.** `keyspan run` stays in the group, and passes on every signal that the program did not get.

**Attempt, undone.** Where `keyspan run` is not the group's leader, it passed on no signal that the witness had too. That cured the tester's case.
But `timeout` signals its child and then its group, and the two look like one signal for the group. Under `timeout -s HUP`, `keyspan run -- setsid --wait` then outlived its limit in 10 runs of 10, against 0 of 10 before. That is worse.

An exact fix needs `keyspan run` to leave the group as its program does. Nothing tells it of a dynamic program's `setsid` or `setpgid`.

**Way round.** `setsid keyspan run`.

**Test.** `test_a_program_that_has_left_its_group_gets_none_of_its_signals` in `tests/clients/test_launchers.py` is expected to fail.
