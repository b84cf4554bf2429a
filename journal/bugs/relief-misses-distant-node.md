# A distant node kept its shards while all agents were a little late

**How it showed.** On crowded cores that froze for a tenth of the time, `cli.relief` waited 180 s in vain for the relief of a node that was 80 ms away.

**Cause.** Where all agents stall, one can seem slow to peers whose stalls fall between its own. So the council spared any node whose timers were late by over 15 ms a second, unless it was much later than the others, or lost packets.
Every agent on a busy machine is that late. But to seem distant, a node must delay even the quickest of a round's 40 echoes, and an agent that is mostly awake does not.

**Fix.** A node that is blamed for a long path is relieved if it is late by under 250 ms a second, and works for at most 80 ms of each. No message has changed.

**Test.** The scenario `distant-node-is-found-though-all-agents-stall-a-little`. It and the three scenarios in which nobody may be relieved passed 150 seeds each. The planted bug `excused-distance` is the old rule.
