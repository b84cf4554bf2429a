# A leader whose TCP was blocked could not fail a crashed node over

A model tester found this. 0.6.0 has it too.

**How it showed.** A firewall passed only the leader's UDP, and another machine crashed. Calls on that machine's shards still waited after 75 s.

**Cause.** A suspicion moves many shards, so it is too large for a datagram, and never committed. The leader kept office by UDP. Small calls reached it too, so nobody complained of it.

**Fix.** A leader whose log has stayed uncommitted for a lease has the voters count their connections. It hands over if one has twice as many. Hung disks also stop commits, but leave the counts equal, so they move nobody.

**Test.** `test_calls_go_on_after_a_crash_while_the_leaders_tcp_is_blocked` in tests/faults/firewalls_test.py. Its first version passed without the fix: it ran `keyspan status` behind the firewall, whose large answers began a dispute with the leader.

**Cost.** While no decision can commit, each voter knocks on up to 32 members every 8 s.
