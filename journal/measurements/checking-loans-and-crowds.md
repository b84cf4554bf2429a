# Checking the promises with lent keys and crowds

A model tester that wrote none of the product repeated [the recorded check](checking-three-hops.md), whose table lists the promises. Five or more local nodes shared four busy cores.
Nodes were crashed, paused, cut off, drained and restarted, and clients were killed and stopped. It found no bug.

## The recorded check
Two kinds of client are new. One opens 126 keys quickly enough for its node to [borrow them](../decisions/lending-keys.md). The other removes, unlinks, re-creates or changes the mode of one of them,
and first tells the openers through a file, so that they press on that key. Each key must be linearizable, with its id and its mode.

| Code | Copies | Load | Records | Faults | Gets from loans | Result |
|---|---|---|---|---|---|---|
| 79030dd | 3 | the earlier mix; double crashes and killed wardens | 856,000 | 21 | not counted | No violation, with the allowance below. |
| 79030dd | 2 | open storms and locks | 714,000 | 25 | over 56,000 | No violation. |
| f31f592 | 2 | open storms, locks and attaches | 642,000 | 25 | 138,000 | No violation, with the allowance below. |
| f31f592 | 3 | mostly semaphores; double crashes and killed wardens | 1,412,000 | 21 | 32,000 | No violation. 16 sets of 420 were too tangled to judge. |
| 19ccd87 | 2 | every kind of object | 1,264,000 | 18 | 16,000 | No violation. 5 sets of 310 were too tangled. |
| 78731ab | 2 | every kind of object | 845,000 | 20 | 29,000 | No violation. |

The [two](../bugs/warden-death-shows-ends-early.md) late [undos](../bugs/late-crash-passes-end.md) of the last check did not come back. Each had shown only once, so their own tests are the stronger evidence. We saw the warden's test fail on the code from before its fix.

In the last run, two pages gave SIGBUS although no dead node had written them. A lazy or empty page may do that, but we did not trace these two.

The second and fourth runs had `KEYSPAN_LOCKS=local`, which keeps named semaphores on each machine. The checker rejected those names, so they are left out of these two records. The third run and the last two judged them.

### The allowance for a crashed machine changed
The checker gave a crashed machine's processes 250 ms to end, and so rejected one set in the first run and one in the third. Both times the council's leader had crashed. In the third run another voter was also cut off, so nobody could suspect the leader for 3.2 s.
[The guarantee](../../docs/guarantees.md#the-end-of-a-process) lets calls treat such processes as alive until the suspicion. The checker now reads that time from the council's log, and allows 150 ms for it to reach the homes.
With that rule it still caught each of the 18 planted lies. Before the change it had also caught two new ones, a removed key's id and a wrong EACCES.

## Other loads
These ran on f31f592. Their faults were crashes, pauses and whole, partial or one-way cuts, of 0.3 to 4.5 s. Node 0 was never the victim. None showed a violation.

| Load | What was checked | Counts |
|---|---|---|
| A key space is saved, removed, and restored or made again, while five nodes open its 150 keys. | No get succeeds after the removal has returned, and none fails or gives another id before it begins. | 35 removals, 24 restores and 22 faults. Loans answered at least 110,000 of 235,000 gets. |
| Thirty nodes pass a barrier, with 0.3 ms added to each packet. It opens by a zero, a post or a message for each. | Nobody passes early, every living process passes, and each reports once. | 1,056 rounds and 35 faults. A trace line counted about 18,700 forwarded packets. Victims were drawn at random, or were the leader or the set's chain. |
| One member of a hot queue's chain is made 2.5 ms slower. A node usually fails as soon as the map changes. | Each message comes once, in its sender's order. | The map changed in all 34 tries, with 23 faults. Of 281,000 messages, 6 were missing, and 36 processes that could each hold one died. |
| Two nodes each run 300 processes with `SEM_UNDO` locks, messages, and interval or POSIX timers. Other nodes fail. | No lock has two holders, every lock ends free, and no message comes twice. | 184,000 turns, 233,000 EINTRs, 4,292 kills and 10 faults. 21 messages were missing, which killed receivers can explain. |
| Eight processes read `/proc/sysvipc` while they create and remove objects. | Each lasting object and the reader's own new one are listed once, and its removed one is not. | 4,401 listings and 19 faults. |

With 3,600 objects, `ipcs` printed what the bare kernel does, apart from ids and order. In 1,950 more rounds of [side channels](checking-three-hops.md#side-channels), only the known late `shm_lpid` showed. The simulator passed seeds 30001 to 30200.

A process that has a POSIX timer gives each call only a round trip to arrive, which costs a little on an uneven network. With 1 ms added to each packet, and up to 6 ms more to 30% of them,
the 99th percentile of a take was 19 ms with an idle timer, and 13 ms without one or before that rule. The median and the rate hardly changed. These are single runs of 300 takes.

Lost shards, bad disks, clock jumps, firewalls, quotas, spread jobs and separate machines were left to other tests.
