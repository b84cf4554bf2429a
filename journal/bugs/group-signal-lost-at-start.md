# A signal for the process group was lost while keyspan run started

Found by the model tester `clients2`, in 3% of runs that were signalled in their first 12 ms. The runner does not pass on a signal that its witness has too, since the program
is in the same group. But the witness starts first.

The program now keeps its signals blocked until the runner has passed on all that it had at that point. A copy that the program got itself merges with the second. Only a
real-time signal for the group in that moment can come twice.

`test_a_signal_for_the_group_reaches_a_program_that_is_just_starting` in `cli.run` shows it. It costs a pipe for each run.
