# A claim goes to the whole chain

## The problem
A hand-over to a sleeper took five hops: the send, the [previewed offer](polling-and-previews.md), the claim, its forward, and the result.
Four is the least, since the sleeper's node must show that it lives after the send began, and must hear that this is safe with two machines.
A request to a blocked server and its reply pay for it twice, and so does every post to a semaphore without SEM_UNDO.

## Options
- **The tail decides between claim and lapse**, and answers alone. This was the plan, and it is wrong. If the tail and the sleeper's node are cut
  off together, the head's copy becomes the shard, never hears of the claim, and gives the message to another receiver.
- **The head promises not to lapse an offer without asking the tail.** With a dead sleeper and a silent tail it must guess, and may swallow a message.
- **Every member hears the claim, and the sleeper's node waits for them all.** Chosen. Its members act as witnesses, for this one command.

The head applies the claim in order, as before, and sends the result at once. The others only keep it as a *deposit*, and send a receipt.
Whichever member's copy survives has either the step or the deposit, and a new head applies deposits before anything else, lapses included.
Nothing in this knows of queues or sets, and with three copies it saves two hops.

## Why the result is the same after a failover
A deposit is applied at an earlier point than the dead head chose, so the result must not depend on what came between.
- Only an *assured* offer is deposited: one that no other offer's lapse can change. A second receiver's is not. If the first one's claim dies with the
  head, the second is owed the first message (`later-offer-is-not-answered-early`).
- A member gives its receipt only once it has the step that made the offer, which the claim can overtake.
- The deposit does not advance the session, since earlier commands may be missing. A claim that comes again does nothing.
- The new head applies it, not the source at its seal. An offer's id includes the map version of the head that made it, and the source's
  could equal that of the old head, which is still showing offers.

Each of the first two, and a missing receipt, and a forgotten deposit, is a planted bug that the simulator catches.

## Cost
Nine packets in place of seven. The tail holds back its own copy of the result until it next has something to say, as it does with previews, so the text crosses
twice; messages over 1 KB take five hops. A node that is itself the head or the tail of two copies gains nothing, and sends a plain claim. Offers that overlap, as on a busy queue,
are not assured, so the extra packets fade as load grows. Their effect on the most load that a cluster carries was not measured.

A lock with SEM_UNDO never needed this: its firm offer takes three hops.

| Local nodes, r = 2.4 ms, one run each | 0.3.0 | heads move | and deposits |
|---|---|---|---|
| a request and its reply | 5.2 r | 4.2 r | 3.4 r |
| a contended lock without SEM_UNDO, a hand-over | 2.7 r | | 2.1 r |

The last column is from four nodes, and the others from eight.
