# When a stopped agent may end

## The problem
A stop that could not drain gave up after 30 s. Each way in which two holders of a shard could give up together had its own patch: turns, a wait behind stuck drains, and a wait of the last listed machine.
[One more way](../bugs/late-stops-lose-shards.md) was left.

## Options
Only the last was built.

| Rule | Why not |
|---|---|
| Never give up | A machine whose network is broken could not reboot, nor could a cluster whose machines are all told to power off. |
| Give up if the map shows another holder | Without a council the map stands still, so both holders see each other and both go. |
| **Give up if another holder says that it stays** | |

An agent says that it is stopping before it asks the others, so of two that stop together at least one hears of the other. That needs no council. If no node stays, there is nobody to keep the data for, and all end.
An agent that hears no node stay counts the silent ones as staying, since it may be the one that is cut off. So two holders that are cut off together wait, but two that are each cut off alone both end, like two crashes.

The rule replaced the last listed machine's wait, and the special case for a repair in transit. SIGTERM now drains as well, since otherwise two signalled holders would wait for each other with nothing moving.

**Cost.** A bare SIGTERM takes about 3 s longer. Stopping a full cluster one machine at a time waits once a last copy has no room, and the log names `keyspan shutdown`.

## Shutdown
The order goes from agent to agent, and not through the council, because it must also end a stop that waits for a council. The next start is an ordinary reboot. Each agent stays 2 s, so that its confirmation arrives.
The one that was asked ends last, and the command waits for it. Members that never confirm are named.
A node that has not joined knows no members. At first the command succeeded there while every other agent ran on, and now it fails and says so.

At first nothing was stored, so nodes that the order missed [counted as survivors](../bugs/partial-shutdown-loses-shards.md). Each agent now leaves a note.

## Checking a drain, and calling it off
Comparing totals is not enough. In the test, three nodes have about 59 MB free each, and the leaver has one queue of 76 MB. So leavers report each copy's size, and the asking agent packs them, largest first. It is a forecast: objects can grow, and a node
that does not answer in 5 s is taken to have room. The unit's stop is not checked, since it cannot be refused.

A node without programs ends its incarnation as soon as it sees its drain, long before its shards have moved. So `--cancel` cannot just clear the flag: such a node asks to be admitted again, and the council removes only nodes that still drain.
