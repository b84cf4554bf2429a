# Packets are what a hot object costs

## Problem
The first run of 1x load on 150 two-core virtual machines (2 ms round trip) was not held: 23,000 messages a second of
40,000. Half of 1x was. `keyspan top` showed the cause at once: the hottest queue, which Zipf traffic gives 16% of
all messages, had 662 senders asleep. Its 16 KB hold 64 messages, so a pause of 10 ms fills it. A full queue moves
about 4,000 messages a second, fewer than the 6,400 that arrive, so it never empties again.

Its head and its tail were each handling 12,000 to 13,000 packets a second each way, with under 30% of their two
cores idle. The agent used 26 to 31% of the machine's reported processor time there; the virtual network's tunnels
used more than twice that. A typical node handled 2,000 packets a second.

## Where the packets go
- A message to a full queue cost the head three commands and the tail four notices: asleep, offer, sent, received.
- The head sent its tail a packet for nearly every command, since it was never far enough behind to batch.
- A head never answers its callers and a tail never hears from them, so TCP's acknowledgements cannot ride on data.

## What was done
- A call that goes to sleep gets no notice. The notice only chose between EIDRM and EIO if the shard was lost.
- Where the round trip is over 200 us, a connection for calls writes at most once in a quarter of it.
- Offers to senders are not previewed by the head. A preview saves a hop and costs a packet.

The first two, tried together on the same machines, changed nothing that could be seen: 22,900 messages a second
against 22,500 to 25,600. That build also had previews for senders, new since the first run, which put back at the
head what had been saved. The guess that batching alone would cure it was wrong: the packets from and to 150
different callers cannot be batched, and they are most of the load.

## Not built
- **Calls over UDP**, which would remove TCP's acknowledgements. It needs loss recovery and congestion control of
  its own, and gives up TLS. It was built later: see [parcels.md](parcels.md).
- **Combining calls through group leaders**, so that a hot home hears from 12 nodes and not 150. It adds two hops to
  every call of a hot object, and is the way on if one object must take more than one machine's packets.
