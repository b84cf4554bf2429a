# A cut-off lock holder's write to NFS lands late

Found by a model tester in 0.6.0. A holder was cut off during a write. Its lock passed on, and when the cut healed, its kernel sent the write again, over the next holder's data.

**Cause.** On one machine, both holders share a page cache, which orders their writes. Here the old write lies in a silent machine's cache or socket, and killing its process does not take it back.

**Verdict: Keyspan alone cannot fix it.** The others cannot tell that machine from a dead one, so they must apply its undo. The write may by then have left the machine and be delayed on its way, so nothing done on the machine is enough.
Only the file server can refuse it, and NFS gives one client no way to fence another that still reaches the server.

| Way, not built | Why not |
|---|---|
| Hold the undo until the machine is heard from | A dead machine's locks would never come back. |
| At the fence, block the machine's NFS traffic or force its mounts off | The kernel keeps dirty pages, and sends them once the block ends. Discarding them destroys the writes of programs outside Keyspan, and of frozen ones that may yet be thawed. |
| Reboot the machine at the fence | The same, for every loss of the council that lasts 3 s. |

A site can close the gap by having the server revoke an expelled machine's access before its cut heals.

**No longer a known issue.** What is left is not fixed, and is now among [the assumptions](../../docs/guarantees.md#what-is-assumed). See [the verdict](../decisions/refuting-known-issues.md), which also names the test of what holds.
