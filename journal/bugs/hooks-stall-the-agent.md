# An agent waited for a lock of the kernel until it was expelled

**How it showed.** On a machine with many local clusters and frozen cores, healthy nodes were expelled in `memory.save_jobs`, `memory.page_heads` and `faults.a_node_crashes_while_heads_move`. Many more were suspected just after their admission.

**Cause.** Attaching a BPF program to a tracepoint, or detaching it, takes one mutex of the whole machine. Loading a program takes another. Their holders wait for other cores, and every agent that starts or ends joins the queue. The agent's loop took them at two times when it had a lease to keep:

- as it began or ceased to watch for silent processes, which any program that writes many pages brings about;
- at each admission and expulsion, for the warden's hook on moves between cgroups.

Samples of the loop's kernel stack showed single waits of up to 3.7 s in `tracepoint_probe_register`. In the third failure, the expelled node was in that function from its suspicion until just before its expulsion. The first two were not sampled.

**Wrong guess.** Earlier entries blame such expulsions on a lack of cores. In these samples the loop was asleep, and had not waited for a core at all. Whether the earlier ones had this cause is not known.

**Fix.** Other threads attach and detach the hooks for silences. The loop waits 100 ms for them, and then goes on without a silence, which only saves more pages. The warden's programs and the one for credentials are loaded before the node asks to join, and stay until the agent ends.

**Test.** `SilenceWatch.DoesWithoutHooksWhileTheKernelHoldsThemUp` in `unit.pager` holds each attachment in a seccomp listener. The earlier loading has no test of its own.

**Cost.** While the hooks are late, releases save the pages of silent processes too. The agent logs that, and `memory.sparing` and `counts.programs` then repeat a run that saved too much.
