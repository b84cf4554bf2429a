# Bugs that were only in the journal or the manual got a row and a test

A model listed them by reading 0.6.0's records. Their tests are in `known.keys_and_jobs`, `known.sites`, `known.locks` and `spread.differences`. Each was run without its mark, and failed at its last assertion, except as follows.

| Name | What its test does not show |
|---|---|
| `third-node-starves` | It passed: a node that was 2 ms slower got over a twentieth of the turns. The chroot was not tried. |
| `early-sigbus-near-full` | It passed at 99% of the measured room, through two restarts. |
| `slow-path-not-relayed` | It passed at 450 ms, but few of its reads may have used the blocked path. |
| `overcommit-ends-agent` | A limit on the agent's data stands for strict overcommit. |
| `keys-change-after-restart` | The loss of a shard, and the records that a failed restore leaves. |
| `slurm-space-stays` | The space that goes early. |
| `crowds-stall-agent` | The crash with millions of undo lists. 12,000 futex waits stalled an agent for 0.3 and 1.7 s. |
| `user-takes-all` | The descriptors of sleeping threads. |

The first three stay listed, since nobody has shown that their causes are gone. No fix was tried for any of these rows, apart from [`keyspan ps`](ps-stalls-agent.md).

With a million attachments an agent's peak was 828 and 545 MB in two runs. On 0.6.0 the same test gave 314 MB. The growth was not traced.
