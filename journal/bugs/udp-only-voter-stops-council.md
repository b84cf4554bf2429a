# A voter without TCP cannot make up a majority

A model tester found this. It is open, and 0.6.0 has it too.

**How it shows.** One voter's TCP is blocked, and another crashes. Calls wait until the firewall goes. Nothing is lost.

**Cause, by reading.** The suspicion is too large for a datagram, and needs the blocked voter's copy. So [handing over](udp-only-leader-stays.md) does not help.

**Untried.** The council could send a stuck entry in pieces, by datagram.

**Test.** tests/known/test_firewalls.py, which is expected to fail.
