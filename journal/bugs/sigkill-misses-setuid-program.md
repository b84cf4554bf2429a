# kill -9 of keyspan run left a program that had changed its ids running

Found by the model tester `clients2`. The program lived on unseen, with its `SEM_UNDO` locks. SIGKILL was passed on by PR_SET_PDEATHSIG alone, which any change of credentials cancels.

The tracer now holds a pidfd of the program, and kills it when the runner's socket closes. It does so as the runner's user, so nobody kills more than Linux would let them.

`test_killing_the_runner_kills_a_program_that_has_changed_its_user` in `cli.run` shows it. The fix costs nothing.
