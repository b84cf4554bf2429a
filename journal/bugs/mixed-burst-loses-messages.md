# Claimed messages' answers were stuck behind a large offer

A model tester found this, in what [an earlier fix](blocked-tcp-still-loses.md) had left. 0.6.0 loses these messages too.

**How it showed.** A node's TCP was blocked. Seven small messages and one of 6,000 bytes were then sent to its sleepers. Five to seven small ones reached nobody.

**Cause.** The small offers went by datagram, and their claims committed. The large offer entered the same stream before their answers, and needed TCP. The node was expelled 15 s later, with the texts.

**Fix.** The stream of calls moves wherever datagrams do. If its frames have stood still for half a second while the peer answers pings, all of it goes in datagrams, 32 KB for each round trip, until a knock gets through a connection. [The first version](doubled-calls-never-relay.md) sent both ways.

**Tests.** `test_claimed_messages_arrive_though_a_large_offer_is_stuck_ahead_of_their_answers` in tests/clients/test_stuck_offers.py, which times out without the fix, and `LinksTest.CallsOfAnySizeNeedNoConnection`.

Several tests had used a large message to need a connection. The unit tests now run with pages too, and the fault tests also drop full datagrams. `unreachable-receivers-take-nothing` now wants each message either returned or still queued.

**Cost.** After such a stall, large messages to that peer are slower for a while.

**What it left.** Messages were still lost on [a link that drops large packets](small-mtu-loses-messages.md), and [among many blocked nodes](blocked-rack-loses-messages.md).

| Another way | Why not |
|---|---|
| A lane for receipts | Some claims are answered only in the order of the shard's notices, and each message would cost a packet more. |
| Datagrams only once a relay has failed too | That takes 8 s, and the expulsion may have been set going before. |

**The test once timed out.** It shared a cluster with tests that had cut the same node off, and shards were moving back to that node when its TCP was blocked. The node missed the new map, and calls on moving shards wait for its expulsion, as the manual says. Blocking TCP during such moves repeated it, and 72 runs without a cut before did not. The test now has a cluster of its own, at rest.
