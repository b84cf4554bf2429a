# A process that started outside Keyspan got its machine's own objects, in silence

A worker that `cron`, plain ssh or a static login shell starts has no shim, and makes a second object under the job's key. Nothing of Keyspan's runs in it, so there is no exact fix.

**Made loud.** Every 5 s the agent reads part of its machine's `/proc/sysvipc`, and looks each key up in the default space and in the creator's four newest spaces. It logs each match once. A machine with no keyed object of its own sends nothing.
A process that does not create the object gets ENOENT, which was loud already.

| Other option, not built | Verdict |
|---|---|
| Set the machine's System V limits to zero | It is exact, but breaks local services such as PostgreSQL. The manual offers it to sites that have none. |
| Warn of every outside object | It fires for those services, which are right. |
| Preload the shim everywhere | The machine's own daemons would be frozen and killed with the node. |

**Test.** tests/cli/test_outside_keys.py.

**What stays.** The message goes to the agent's log, not to the process. An object that lasts under 5 s can be missed, and a machine with more than 16 keys of one kind takes several rounds.

**No longer a known issue.** What is left is not fixed, and is now among [the assumptions](../../docs/guarantees.md#what-is-assumed). See [the verdict](../decisions/refuting-known-issues.md), which also names the test of what holds.
