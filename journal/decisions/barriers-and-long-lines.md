# Barriers, and long lines at a lock

## Problem
Every step of a stencil pays for a barrier. And on 1,000 machines, 499 sleepers took 16 s to pass a dead holder's lock.

## Floors
A call takes 3 hops, or 2 from the head's node. So does a firm offer. A plain take needs a committed claim, which makes 4: with a firm
offer nobody could tell a sleeper that took its unit and died from one that was dead already. A plain post cannot return early
either, since no undo would make it again. So a master that posts to each worker in turn pays a call for each, whatever is done.

Hops from the last arrival to the last wake, for 48 processes in the simulator, none of them on the set's chain:

| Idiom | 0.3.0's protocol | Now | Floor | What the floor is |
|---|---|---|---|---|
| a master counts in and posts n | 10 | 8; 6 once the head has moved | 6 | two hand-overs |
| take, then wait for zero | 6 | 6, and 3 for all but the last | 6 | the last arrival's two calls |
| turnstile, without its page | 12 | 9 | 9 | lock, post, take |
| neighbours | 6 | 6, and 4 for its neighbours | 6 | the last arrival's two calls |
| a master posts to each | 148 | 146 | 98, with the head at the master | 47 calls in series |

The last row's head does move in a steady state: the 12 ms run below has 0.99 r a call. So has 0.3.0's there, which fits a master
that happened to be on the chain; without the delay it took 2.25 r a call.

## Changes
- **A wait for zero has a firm offer and is in no log.** It changes no value. Its signature keeps a place in the order until its claim
  comes, and only `GETPID` and `IPC_STAT` wait for that. The tail sends one packet a node.
- **Equal takes are peers.** If all sleepers want the same amount, one's lapse cannot undo another, so they commit in any order, each with an
  assured claim, and a newcomer may take what is left over. With unequal wants that is wrong: a dead sleeper's unit could have gone to an older one that wants two.
- **Tied groups are components.** All sleepers that named two semaphores had shared one log, so each pair of neighbours waited for the slowest node.
  Groups merge as sleepers arrive and are not split again, which needs no search.
- **The head moves to a barrier's master.** It makes no more calls than anyone else, so the sleepers that it wakes count for it. Only a node that has woken four
  crowds running gets that, or a turnstile's last arrival would drag the head about.

An assured claim costs the head a packet for each node. Hops with a master, at 0.85 ms a hop and 25 µs a packet, six processes a node:

| Nodes | 8 | 30 | 50 | 80 | 150 |
|---|---|---|---|---|---|
| all claims assured | 8.7 | 8.7 | 8.9 | 12.5 | 18.3 |
| only the first | 9.4 | 9.8 | 9.7 | 11.6 | 15.7 |

So above 384 sleepers only the first is. At that size packets set the floor, since one node sends one to each of the others:

| Processes, nodes | those packets, in hops | master | its floor | zero | its floor |
|---|---|---|---|---|---|
| 900, 150 | 4.4 | 15.7 | 12.4 | 8.9 | 10.4 |
| 6,000, 1,000 | 29 | 66 | 37 | 36 | 35 |

The head has not moved in these runs, so the master's floor has 8 hops. Its excess is the ninth hop, and the claims, which the head can read only after it has sent
its offers. The simulator charges for a packet after it has left, which flatters all four. Waking and claiming through a tree of nodes would lower the floor itself, and [came later](fanning-out.md).

## On machines
8 machines, 48 processes, whole rounds back to back, p50 in round trips. A round at zero has three calls by rank 0. Gates are for each rank, so two calls.

| r = 12 ms, one run | master | zero | neighbours | gates | contended lock |
|---|---|---|---|---|---|
| 0.3.0 | 5.8 | 4.8 | 3.0 | 2.0 | 1.42 |
| now | 3.8 | 3.2 | 3.4 | 2.0 | 1.55 |
| floor, with the head at rank 0 | 3 | 3 | 3 | 2 | 1.5 |

Without added delay the pairs' round trips ran from 1.1 to 4.8 ms, and no gain could be told from the noise. In three runs each, a master's round took 13.6 to 16.2 ms
before and 12.9 to 18.1 after; zero 9.5 to 16.7 and 10.4 to 13.3; neighbours 6.5 to 13.3 and 7.4 to 12.7; a contended lock 1.8 to 2.5 r and 2.0 to 2.6 r.
A barrier waits for its slowest pair, while r is a mean: against the slowest pair of each run, the master takes 3.7 to 4.0 round trips. In the 12 ms run it takes 3.2.
The contended lock's 0.5 to 1.1 r above its 3 hops is 1 to 3 ms there, and under 1 ms of the 12 ms run. It was not traced. The likely cause is that each hop wakes an idle machine, where r is timed between busy ones.

## The long line
The 499 wanted random subsets of three locks, and each call began with posts. That cost the home a pass over all of them at each change, in three ways.

| µs a hand-over, table and callers together, one run | 50 sleepers | 500 | 5,000 |
|---|---|---|---|
| one lock, after posts: tried at every change, since a post may overflow | 33 | 504 | over 25 s in all |
| tried only near the limit | 8 | 7 | 8 |
| subsets of three locks: each sleeper moves from line to line | 15 | 100 | 1,527 |
| the same with a `GETALL`, whose inquiry read every undo list | 20 | 120 | 1,772 |
| only the oldest of equal calls is tried, and holders have an index | 22 | 23 | 23 |

Sleepers whose calls all differ can still be moved one by one. The guess was that this work explained the 26 ms a hand-over. It explains about a millisecond, at head and
tail. Each of those processes also made a take that needs a claim, a `GETALL` and an unlock, in series and with inquiries, when calls averaged 5 to 8 ms. That run has not been repeated.
