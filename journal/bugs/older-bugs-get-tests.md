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

## Four tests that did not show their bugs

None of these bugs was gone. Each test was changed, and then run without its mark.

| Name | Why it passed | Now | Failed |
|---|---|---|---|
| `handler-runs-inside-call` | It copied an action from the kernel, and with it the shim's guard. | It sets the bare handler. | 6 of 6 |
| `third-node-starves` | The lock's page became hot, and its shard serves spinners in order. | A system call writes to that page, and each turn faults at 20 other places. One or two nodes of three get no turn in 6 s, with no delay at all. On the bare kernel each got hundreds. | 5 of 5 |
| `early-sigbus-near-full` | It rewrote every page, which leaves no replaced ones behind, and asked for no new page. | It fills 60% of the manual's room, rewrites seven pages of each eight, and grows. In one traced run SIGBUS came at 65%. Without the rewrite it reaches 85%, and that is a plain test. | 5 of 5 |
| `crowds-stall-agent` | The waits shared 12 pages, and stalled the agent for only 0.05 to 0.12 s. | Each wait has its own page, which gave up to 0.6 s. A second test crashes a node with 1.8 million undo lists, which gave 0.6 and 0.9 s. | 2 of 3, and 2 of 2 |

Two of the README's rows had said too little: the starved node need not be slow, nor the cluster nearly full.
With a seccomp filter of their own, workers at a greedy mutex took over 20 s to give each node ten turns beside a delay of 2 ms. Without one they took 9 s beside 5 ms, and 11 s in a chroot. No test has those.

**Not tried.** `ExtentRecord::store` could pack once a sixteenth of its pages are replaced, and not only once all are. A sweep would then copy each extent many times. Packing from when memory is first short would not reach the extents that lie idle.
