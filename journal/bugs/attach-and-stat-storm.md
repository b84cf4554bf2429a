# A large job that attached a segment and asked its size overwhelmed the home

## How it showed
Plain attaches scale: all processes attach in 9.5 round trips on 150 simulated nodes and 48 on 1,000, and nothing of the segment's shows in a profile.
But libraries follow `shmat` with `IPC_STAT`, to learn the size. Reading the code for that showed work for each pair of a call and a node, so the simulator got the step `--job attach-stat`.

| Six processes a node, 2 ms round trips | Before | After |
|---|---|---|
| 150 nodes: simulated time; the simulator's own processor time | 112 ms; 0.21 s | 107 ms; 0.11 s |
| 1,000 nodes | 7.9 s; 294 s | 0.50 s; 3.0 s |

Each is one run on a busy machine, and includes the greetings of a new cluster.

## Cause
`IPC_STAT` waits until every node that maps the segment has counted its mappings. The questions were shared, but each call kept its own list of nodes, built it again whenever an attach spoilt its round, and was looked at for each answer.
Each attach that was barred meanwhile copied such a list too. The run at 1,000 nodes was not profiled. At 600 it took only 0.4 s, with these lists at the top of the profile.

## Fix
A segment has one round at a time. Later calls join it without a list, and are looked at again when it ends. A new round begins at the present, so it does for all who waited. Barred calls share one list as well.

`sim.job` bounds the home's state at 300 bytes a process. On 70 nodes the old code had 382.

## Wrong guesses
The simulator's time for plain attaches grew with the square of the nodes, which looked like the bug. That was all nodes greeting each other in the background.

Answering a round's calls before the attaches that it had barred was meant to spare them questions about those attaches. But a call that came after a barred attach needs another round anyway.
