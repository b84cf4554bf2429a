# An expelled node keeps its key spaces' folders of limits

For each named key space that its programs use, an agent keeps seven small files in `private/limits/NAME` under its run folder. Programs see them in `/proc/sys/kernel`.
After [the soak](../measurements/checking-0.6.0.md#the-soak), the node that had been cut off or paused 39 times had 48 such folders, all of removed spaces. A node with no fault had none.

`KeySpaces::leave` removes a folder. It does not run when an agent dies, nor when an expulsion destroys `KeySpaces` before its spaces' uses, and the next incarnation does not clear the folders.
A space of the same name rewrites its files before its first program starts, so no answer is wrong. The cost is about 28 KB of `/run` for each space that was in use at an expulsion, until the machine reboots.

`KeySpaces` now empties that folder as an incarnation begins. `test_a_restarted_agent_keeps_no_files_of_its_old_spaces` shows it.
