# Founding by a command, and retiring the listed machines

## The problem
Every quorum [needed a machine that `council` lists](council-recovery.md), so that listed machines which returned empty could not found a second cluster beside a running one. That rule
[lost shards at late stops](../bugs/late-stops-lose-shards.md) and caused [two](../bugs/last-listed-stop-freezes.md) [outages](../bugs/replaced-council-host-unknown.md). And the empty machines still founded a cluster, which replaced the old one.

## Options

| Option | Stops of all listed machines | They return empty behind a cut | They crash, and return with old folders behind a cut |
|---|---|---|---|
| the rule alone, as in 0.5.0 | freeze, and lose shards | the old cluster is lost | never two running clusters |
| `keyspan init`, and no rule | fine | they wait | **two clusters run**: `restored-council-stops-the-old-cluster` failed in 20 seeds of 20 |
| `keyspan init` and the rule; the last listed machine's stop waits (on paper) | that stop never ends | they wait | as in 0.5.0 |
| **`keyspan init` and the rule, which a drain lifts** | fine | they wait | as in 0.5.0 |

The second is simplest, and would also end the freeze after the last listed machine's crash. But it turns a wait into a wrong answer, so the last was chosen.

## How it works
- Blank logs found a council only within 3 s of an operator's word. `--first-start` is that word too, and a one-node cluster needs none. Logs that exist recover as before, so neither a reboot nor an upgrade has a new step. The log's format is the same.
- The rule is lifted while the committed map shows a listed voter as draining or departed, and every other one as that or as suspected. That voter had to commit this itself, so no fault can lift the rule. It holds again as soon as a listed machine has a seat.
- It depends on the map, and not on the seats, because three voters never become two: with two nodes left, a retired machine keeps its seat.

## Old folders after a retirement
My first version stopped there, on the argument that a recovery from old logs waits for most members of its map. The simulator showed two holes. Deleting the rule outright would open both without any retirement.

| Scenario | Failed | Cause | Fix |
|---|---|---|---|
| `restored-council-does-not-split-its-successors` | 23 of 23 seeds | Most members were on the restored machines' side of the cut. The recovery took their map and resumed, while the real voters went on. | A recovery that must take a survivor's map resumes only if a listed machine stays in that map. Otherwise its election proves nothing about the running council. |
| `retired-council-returns-behind-a-cut` | 13 of 40 | After the heal the waiting council kept the listed addresses for good. | Its voters end with status 75 when they hear a leader with a newer map, and join as new agents. A member that has a leader ignores one whose map is older than its own. |

Dropping the forked log without a restart was rejected on paper: both leaders would address one voter id, with entries of one lineage.

Each council scenario now passes 300 seeds.

## What no design can close
Suppose that the listed machines are retired, and return behind a cut with folders from a time when the cluster had no other members. To them that is exactly a power cut of the whole cluster, which must need no step, so they start an empty one.
The others cannot tell them from machines that are off, so they go on. 0.5.0 started that empty cluster too, but the old one was frozen, and was lost at the heal. Now the old one keeps its objects, both run, and after the heal the logs say that there are two.
The guarantees assume, as before, that this does not happen. The same holds for old logs together with most of their members, if those have been cut off since before the retirement.

Stamping the log with its file's inode and birth time would catch `cp` and `tar`, but neither a disk snapshot nor a folder that 0.5.0 wrote. It was [built later](../bugs/old-voters-fork-cluster.md).

## Costs
- Machines whose `data_dir` does not outlive a reboot need `keyspan init` after each start of the whole cluster. It changes nothing on a running one.
- The crash of the only listed machine that is up still freezes programs, until the listed machines return or an operator forces the council.
- A new agent knows only the listed addresses, so none can join while all those machines are off.
