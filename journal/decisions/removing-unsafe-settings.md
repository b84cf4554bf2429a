# Removing three settings that lost announced data

## The problem
A job can build on one rule: what it has announced survives a crash. Beside `pages.strict_saves = false`, three settings each broke that rule in a way of their own, and two of them had [no fault test](../bugs/weak-tests.md).

| Setting | What it gained | What a crash could lose |
|---|---|---|
| `save_before_release = false` | [the wait at each release](saving-before-release.md) | anything announced in the last 200 ms, or still being written |
| `save_alongside = true` | up to 1.5 round trips at a release | the pages of a message that had been delivered |
| `risky_write_ahead = true` | [a round trip for each page of a sweep](guesses-and-other-nodes-data.md) | other nodes' data that the dead node never touched |

All three are deleted. Nothing was measured again.

## Settings files

| Choice | Verdict |
|---|---|
| Treat them as unknown keys | A file that only spelt out the default would stop its agent for nothing. |
| Ignore them, with a warning | A site that chose speed would lose it, and might never read why. |
| Accept the safe value, and refuse any other with the upgrade step | Chosen. |

## Council logs
The log stores the policy in one byte. The three bits are now ignored when read, so an old log opens with the safe policy, which is the only one that an upgraded node can ask for.
They are still written with their safe values, so the format stays at 1.

## Tests
`Config.ARemovedSettingMayOnlyStateItsSafeValue`. `unit.stored_files` checks that the settings of 0.3.0 and 0.4.0 are refused, and keep their meaning after the upgrade step.
0.4.0's stored log has `save_before_release = false`, and `upgrade.start` starts a cluster from it.
