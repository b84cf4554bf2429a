# A crowd at one object

All figures are from the simulator: 150 nodes, 900 processes, hops of 0.7 to 1.1 ms, one seed. Each process visits one
object on a fixed schedule, and the tail stalls once for 100 ms. `7984381` has that scenario with its settings in
environment variables: `RATE=20000 COST=55 SHARE=8 keyspan-sim --scenario full-queue-recovers -v`.

## A full queue never recovered
On 150 machines the hottest queue got 6,400 messages a second, filled after a pause, and then moved about 4,000
([packets.md](packets.md)). The simulator does the same once a packet costs the head and the tail 52 to 58 µs.

It was a convoy. Room that came free was set aside for the oldest blocked sender, and a newcomer left that room alone.
So once anyone slept, everyone slept. Each message then needed an offer and a claim, and held its place for six hops
and not three.

### Options
1. **Let a sleeper's message in with no claim.** Not built. A thread that was stopped from outside, which only its parent
   hears of, would send while stopped.
2. **A firm offer**: the node checks the thread and returns 0 at once. Three hops. Not built. P3 then forces the home
   to keep the message if the node goes silent, so receivers of that type wait for the lease, or a killed sender's
   message gets in after a false suspicion. The message also needs its place in the order from the offer on, so one
   slow node holds up every receiver behind it.
3. **Claims made ahead.** Not built. A claim proves life only up to the moment it was made, so it covers only room
   from receives that had begun by then. In this load a receive begins when a send returns, so there are none.
4. **Let newcomers pass.** Chosen. A newcomer has just called, so it needs no claim, and Linux too lets it beat a
   sender that was only woken. Sleepers get a fixed share of the room, in order, and more while the queue is half empty.
   No message or failure rule changes.

| room for sleepers | most messages a second, at 55 µs a packet | packets for each at head, tail | 6,400 a second after the stall | most, with free packets |
|---|---|---|---|---|
| all (before) | 6,050 | 3.0, 2.6 | falls further behind | 11,400 |
| **a quarter** | 7,450 | 2.5, 2.1 | on time within 1 s | over 14,800 |
| an eighth | 8,150 | 2.2, 1.9 | on time within 1.5 s | over 14,800 |
| a sixteenth | 8,450 | 2.2, 1.9 | on time within 1.5 s | over 14,800 |

14,800 is all that the processes offer. The journal had blamed packets alone, and batching them had not helped. Courtesy
to sleepers was what made the packets.

An eighth was shipped first, on that table. On 126 machines it held 1x in one run, but in another, whose head was
throttled by its host, blocked senders waited up to 370 ms. The model lacked those stalls. With a head that stalls for
15 ms again and again, on 126 nodes and with funnels, a quarter is better on both counts. A stall fills the queue however
little is set aside, and a share that is too small then leaves room empty while senders sleep.

| messages a second of 6,400 / `msgsnd` p99 in ms | a half | **a quarter** | an eighth | a sixteenth |
|---|---|---|---|---|
| 45 µs a packet, a stall every 100 ms | 6,330 / 127 | all / 22 | all / 29 | all / 37 |
| 55 µs, every 60 ms | 5,060 / 140 | 6,240 / 182 | 5,960 / 302 | 5,840 / 339 |
| 45 µs, every 40 ms | 5,040 / 141 | 5,940 / 208 | 5,440 / 344 | 5,320 / 373 |

The kernel used for these runs has no `netem`, so the real programs met delay only on the separate machines.

## A hot set
Here newcomers may not pass: on Linux the post itself completes the sleeper's call. So a contended semaphore costs five
hops a turn, or three with a firm offer, and no design that keeps the semantics can do better than three.

The avoidable convoy was between semaphores. A set had one log of open offers. An offer on one lock held up takes of
every other contended lock, and only the first offer could be firm. It also meant that a firm offer to a machine that had
just died stalled the whole set for the lease.

Now each *group* has its own log. A semaphore is a group by itself unless some sleeper names it together with another,
and all such semaphores form one group. Exact connected components were considered, but cost a search at each hand-off.
A call that needs several groups could wait for ever if each kept gaining sleepers, so behind it no call goes to sleep.

| SEM_UNDO takes a second, all processes behind | one log | a log for each group |
|---|---|---|
| 8 locks in a set | 1,700 | 2,680 |
| 32 locks in a set | 6,300 | 10,100 |
| one lock | 350 | 350 |
| one semaphore of 32 units | 6,600 | 6,350 |

The two columns also differ in the links, which had moved to datagrams. Without SEM_UNDO no offer is firm, and the rates
stayed as they were. 248,000 fresh runs of the twin test passed.

The single lock at first fell to 308. A release follows its claim at once, and the links made it wait to gather more.
They now let a burst of three go.

**Not built: several firm offers on one semaphore**, which could take the last row toward 11,000. It is exact if all
sleepers want the same amount. But any crash of a machine with a sleeper would then stop that semaphore for the lease,
with 31 units idle, where now it nearly always costs only the suspicion time.
