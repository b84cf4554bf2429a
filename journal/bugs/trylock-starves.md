# A try-lock never returned while others' time-outs went off

Inquiries [have been deleted](../decisions/three-hops.md). A set waits only for suspected nodes, a fork waits to be counted, and a segment asks only for a recount.

**Found by** the model tester `t-core`, as a regression from [crash-undo-order](crash-undo-order.md). Beside 200 processes in a loop of short
`semtimedop` calls, GETVAL or a try-lock took as long as they went on.

**Cause.** Each time-out overtook the call, which was then heard again. Its barrier began at its latest hearing, so each round let through all
that it had barred, to sleep and time out anew.

**Fix.** A barrier begins where its call first arrived, and bars time-outs and signals too. What a round releases runs in order of first arrival.

**Test.** `Witnesses.ACallIsNotStarvedByWaitersThatTimeOutOneAfterAnother`. **Cost.** A time-out can come a round trip later.
