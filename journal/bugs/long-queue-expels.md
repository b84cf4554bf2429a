# A node behind a lossless queue of 400 ms was expelled

**Found by** the model tester `b-cluster`, also in 0.4.0. It happened once the node read pages or a repair began. With 320 ms it did not.

**Cause.** An answer that came more than 350 ms after its ping counted as the end of an outage, after which a link takes a new connection.
So each late answer dropped the connection before its handshake was done. No stream moved, and after 10 s the node was reported as unreachable.

**Fix.** The path was down only if a ping was lost, which shows when a later one is answered first. And a stream may stand still for eight round trips more,
as measured by the answer in hand, which is what a new connection needs for a piece. No state was added. The node now stays with 800 ms too.

**Test.** `test_a_node_behind_a_long_queue_reads_pages_and_takes_its_shards_back` in tests/cli/test_networks.py.

**Cost.** On a slow path a blocked connection is replaced up to 6 s later.

**Left alone.** `Post::resend` also drops its connection at each try. But it sends a copy through a third node, whose connection stays, so the map is only late: by about 4 s at 800 ms.
