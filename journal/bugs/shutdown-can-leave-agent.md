# A shutdown missed a node that could hear, but had never answered

**Found by** a full run of the tests, in which `test_a_shutdown_reaches_a_suspect_that_no_council_is_left_to_clear` failed once.

**How it showed.** That test drops all that node3 sends. With six copies of it on three cores, node3 outlived the shutdown in about one run of ten. The command named it as silent each time.

**Cause.** The order went over the links, and a link carries nothing until its peer has answered a first ping, which gives both ends their key. node3 had joined just before the cut, and sometimes node0 had yet to meet it.
A build that logged each meeting showed this: in 48 runs, node3 was left in all 5 without one, and in none of the other 43.

**Fix.** For its last 2 s, the operator's agent repeats the order to each member that has not confirmed it, in a datagram of the council's, which needs no handshake. It names one agent process, so a late copy cannot end the next one at that address.

**Tests.** `test_a_shutdown_reaches_a_node_that_hears_but_has_never_answered` starts the operator's agent after the cut. It failed 3 times of 3 without the fix. The first test is unchanged, and is no longer expected to fail.

**A second cause, in the tests.** With the fix, the new test still failed 3 times of 20 on a very busy machine. That looked like a hang in an agent's exit. But in all three runs that we then caught, the pid had passed to another cluster's process or thread: the machine had only 32,768, and these tests look 10 s after most agents end.
The tests now keep an agent's start time with its pid. We cannot tell which of the two causes the first failure had.

**Cost.** One more kind of council message, in the same new protocol version. An expelled node that can hear now ends too, though the command still names it.
