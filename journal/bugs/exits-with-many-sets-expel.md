# A job's normal end got its node expelled

**Found by** the model tester `t-core`. 900 processes on one node of three had each used `SEM_UNDO` on 2,000 sets, and exited together. The agent stalled for
over 4 s and was expelled, and the other nodes froze.

**Cause.** An end sends a command to every shard that the process has used. That made 800,000 at once, and the agents applied all that had arrived in one turn of their loops.

**Fix.** Ends wait in `UndoQueue` while 4,096 of their commands are under way. The barrier already kept calls, answers and `wait` behind an undo that has not
left the node, so their order is as before. Every 100 ms the queue forgets what is under way, or a silent home would [hold up the node](../decisions/overdue-ends.md).

**Not chosen.** One command for all the lists that end together has less overhead, but a home would still erase them all in one turn.

**Test.** `ManyEnds` in `undo_queue_test.cpp`. The tester's job now ends with nobody suspected.

**Cost.** That job's exits take 15 s on three busy cores, and its node's other calls on the same shards wait for them. If the node crashed instead, each
survivor applied its 1.8 million lists in one turn: the tester saw that take 1.7 s and cause one false suspicion.

**The crash.** Nearly all of those lists are empty, since their locks were given back, yet each went through the whole undo. A run of empty lists now goes in one step: `UndoCharge.AnExpelledNodesEmptyListsGoInOneStep`.
In a unit test that takes 62 ns for each list in place of 748, so about 0.1 s for that job. A list that holds an adjustment at the crash still takes 2 µs, since each may serve a sleeper.
