# keyspan run turned address randomization back on

Found by the model tester `clients2`. Under `setarch -R keyspan run`, workers attached a segment at different addresses. The kernel clears that part of the personality
at a set-user-ID exec, such as that of `keyspan-enter`.

The personality is now passed as an argument, like the stack limit, and set again after root is given up.

`test_they_keep_their_personality` in `cli.run` shows it. The fix costs nothing.
