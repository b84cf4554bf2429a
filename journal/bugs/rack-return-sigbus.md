# A rack's return killed a job on the other rack with SIGBUS

**Found by** the model tester `t-ops`, also in 0.4.0. Eight nodes in two racks held two thirds of the manual's figure, and one rack came back. Stopping a rack a machine at a time did the same.

| Cause | Fix |
|---|---|
| The rack's first machine was offered a copy of every shard, and took them until it had to stop the largest user. | A node with more seats than a failure could bring it keeps a quarter of its room, unless the copy repairs a shard. The rest wait for the next machine. |
| With two of four machines in the map, room was kept for the loss of the larger rack, which halved it. | A domain that is outnumbered leaves as much room as its absence would, for 30 minutes. |
| The other rack gave away its empty shards first, or only those, and its limit fell with its seats while its bytes stayed. | A node's share falls only once it has no copy left to give. |

The third showed only after the first two were fixed.

**Tests.** The four that follow `RoomIsKeptForAWholeDomain` in src/core/replication/budget_test.cpp. The tester's script, with machines 0 to 4 s apart and 130 to 150 MB, kept its job in 11 runs of 12.

**Cost.** For 30 minutes after an agent first sees one domain outnumbered, users may fill room that a repair of the larger domain's loss would need. A rack's lone machine holds fewer copies, but only beyond the manual's figure for that cluster.

**What was left.** The twelfth run had seven nodes in the map and 91% of the manual's figure for them. The council evens out seats and knows no sizes, and one node held 49 MB where the mean was 36.
Choosing which copy leaves a rack by its neighbouring shards barely helped (41 of 140 for 43), and was undone. And a lone machine takes every empty shard, so a job that goes on growing fills it first.
Refusing those would leave both copies in one rack.

The uneven bytes at rest [have been fixed](returned-rack-leaves-bytes-uneven.md) on up to 32 nodes.

**A second attempt, undone.** The layout gave no node more seats than the loss of one machine could bring it. The test's 140 MB then fitted. But 1,536 of 3,072 shards kept both copies in one rack, even with 1 MB stored,
and that rack's loss would take them. That trades a refusal for lost data.

**Why no placement fixes it.** With a copy in each rack, the lone machine holds everything, and the other rack alone held more than that. So a page beyond it must be refused, kept in one rack, or made to wait for the next machine.
Only waiting breaks no promise. It needs a third answer to a request for room, beside yes and no, in the page directory and in every call that allocates, and a limit for a rack that never returns. That was built later, for pages: see below.
Giving copies back only under pressure would also need such a wait, since a fill outruns the council.

**Nor can the room be had back.** With four machines in one rack and two in the other, a repair after the loss of the four puts everything on each of the two. So keeping that room allows one machine's worth,
where the four alone allowed one and a half. Between the two figures a page is either refused, which kills a job because machines came back, or admitted without that room. No node can tell a rack that is starting
from one that stays small, but by waiting. A repair without room only waits and loses nothing, so the 30 minutes stay.

**A third attempt, kept: a new page waits for the next machine.** No third answer was needed, since the refused node can ask again, as it does for a lost page. If the map shows that a holder of the shard is crowded,
the fault is repeated ten times a second for up to `pages.lost_wait_ms`. Each admission starts that time anew. So a rack whose machines return within 30 s of each other, or of the refusal, only delays the job:
12 runs of 12, with gaps of 0 to 3 s. The test is `test_a_job_that_fills_the_last_machine_of_a_rack_waits_for_another`. The cost is that a job which overfills very unequal racks gets its SIGBUS 30 s later, once for each admission.

**What the wait left.** If no machine followed in that time, the page gave SIGBUS. A creation, `msgsnd` or first `SEM_UNDO` does not wait, and gives ENOMEM.

**What the wait broke.** The model tester `b6-later` showed that a runaway job now keeps its memory through those 30 s (`waiting-hog-kills-bystander`). Another user's job of 40 MB on its node stalled, and got SIGBUS with it, since a node's faults share one deadline.
Before, the hog died at once and that job took 0.1 s. The wait stays: this needs a hog and a rack that stays partly back, and the old bug killed a job that fitted whenever a rack returned. It has no test of its own.

## The fix: a cap for a rack that is partly back

The second attempt was judged wrongly. Its 1,536 shards already had both copies in one rack, so it took no protection from any of them. Its real fault was to cap the nodes of a rack that is simply small as well. The cap is now narrower in three ways.

- It applies only to a domain that is returning: one with silent members that nobody has forgotten, or with fewer nodes than it had, for 30 minutes after its last arrival. Stopped machines leave the map, whose format is released, so each node remembers the sizes itself.
- It applies only to shards that have no copy in that domain. No shard loses a domain by it, and new shards are always parted.
- It is what a node of the other domains holds without this one. With four machines and one, half of the shards are parted, and with four and two, all of them. The second attempt's cap, the share after one machine's loss, would leave some unparted even with 75 and 70.

The lone machine thus holds no more than any machine did before it returned, so the room does not shrink, for pages or for calls. `status` counts the shards that are still in one rack, and so does `doctor` once it has no silent node to report. A page now waits only for a holder that is over this same share,
so beside a returning rack a hog is stopped at once again. That last point is by reading, and has no test.

Placing nothing in the rack until it has room for everything was rejected on paper: it protects fewer shards, and the council knows no sizes. So was giving copies back under pressure, which takes a rack's protection from data that had it.

**Tests.** `test_what_fits_without_a_rack_fits_when_one_of_its_machines_is_back` in tests/cli/test_leaving.py, and `Council.ADomainThatIsPartlyBackIsNotCrowdedUntilItIsKnownToStaySmall`.

**Limits.** A rack that goes *down* to one machine still crowds it, because its shards have that protection and keep it. The 30 s wait, with its cost to a hog's neighbour, stays for that case. A leader that started after a rack's machines were stopped does not know that they existed.
