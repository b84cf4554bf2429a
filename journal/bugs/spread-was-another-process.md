# A spread worker was not quite the process that had been started

**Found by** model testers. The tests are in `spread.placing`, `unit.sysv` and `unit.os`.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| spread-runs-replaced-program | One task ran twice, and one never. | The path was executed again. | The stand-in keeps the executed file, and the runner compares it after the exec. If it differs, the worker stays and runs that file. |
| spread-worker-enters-new-space | A removed job took its rerun's message. | Only the space's name travelled. | The entry names the id, and makes no space. |
| spread-stand-in-gets-preload | A preloaded library ran twice, or broke the stand-in. | It had the worker's environment. | The loader's variables are hidden. |
| spread-cpu-limit-kills-worker | A worker died early. | The stand-in spent the same limit. | It lifts a soft one. A hard one keeps the worker on its node. |
| spread-gets-agents-cores | Workers crowded on one core. | A caller with all its agent's processors carried none. | It carries them. |
| spread-sheds-device-limit | A worker opened a denied device. | Version 1 lists no single denial. | It joins its caller's cgroup for devices, or stays. |
| spread-sheds-proc-mounts | It saw hidden processes. | Nothing under /proc was compared. | `hidepid` is carried, and other changes keep it on its node. |
| slurm-cgroup-names-its-node | Nothing spread under Debian's Slurm. | The path has the node's name. | The runner looks for its own node's tree. Shown only on imitated trees. |
| stalled-stderr-holds-workers | Another user's worker started 28 s late. | Runners inherited the file that the agent was writing to. | The writing thread has descriptors of its own. |

**Cost.** A job with a hard limit on CPU time is not spread. To lift that for the stand-in would take `CAP_SYS_RESOURCE`, which an agent need not have.

**Not taken.** Counting every version 1 cgroup for devices as a limit would keep all of systemd's sessions on their node.

**Mended later:** the rest of [spread-runs-replaced-program](spread-runs-replaced-program.md), [spread-clock-jumps](spread-clock-jumps.md) and [spread-balanced-undo-stays](spread-balanced-undo-stays.md).
