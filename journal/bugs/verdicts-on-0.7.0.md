# What became of 0.7.0's known issues

0.7.0's README had 60 rows of lost data and wrong answers. **Moving a row is not fixing it**, so they are counted apart.

| What became of them | Count | Rows |
|---|---|---|
| fixed | 14 | `spread-dup2-gives-espipe`, `spread-dead-holders-write-lands-late`, `spread-old-group-kills`, `killed-receiver-takes-message`, `faulting-handler-risks-pages`, `spread-stopped-worker-takes-input`, `spread-failed-splice-takes`, `spread-leaderless-splice-fails`, `spread-dup2-reads-zeros`, `spread-append-tells-wrong-offset`, `spread-output-cannot-be-read`, `spread-mapping-breaks-append`, `spread-edge-trigger-hangs`, `spread-pidfd-kill-takes-children` |
| refused, with an error or a message | 7 | `jump-loses-large-message`, `long-path-keys-differ`, `salloc-splits-job`, `spread-record-locks-differ`, `spread-file-lacks-calls`, `spread-narrow-program-differs`, `spread-subreaper-gets-false-status` |
| partly fixed, and the rest moved | 8 | `spread-stopped-reader-stores-late`, `spread-faulting-read-skips`, `jumped-store-risks-page`, `move-reorders-sleepers`, `stop-undoes-wake`, `one-parent-for-unnamed-starts`, `semaphore-guessed-local`, `listings-miss-other-nodes` |
| partly refused, and the rest moved | 2 | `remote-pid-silent-misses`, `key-file-only-on-master` |
| only moved, to [the assumptions](../../docs/guarantees.md#what-is-assumed) | 9 | `cut-holders-write-lands-late`, `outside-process-splits`, `local-keys-differ`, `ftok-finds-removed-file`, `suspended-machine-reads-stale`, `old-voters-fork-cluster`, `moved-while-frozen`, `bare-child-reads-zeros`, `spread-uses-own-files` |
| only moved, to [the guarantees](../../docs/guarantees.md) for calls and pages | 2 | `dead-receiver-takes-message`, `minority-answers-calls` |
| only moved, to [the reference](../../docs/reference.md) | 11 | `alarm-jump-loses-message`, `thaw-hides-brief-stop`, `sharer-ends-early`, `robust-mutex-shows-end`, `pids-come-back-soon`, `stored-pid-comes-back`, `keys-change-after-restart`, `renamed-file-shares-key`, `ranks-parents-differ`, `closefrom-beside-shmat`, `hidden-wake` |
| narrowed, and still open | 2 | `file-lock-splits`, `pinned-read-only-stale` |
| narrowed, and still open under a new name | 3 | `steered-loop-risks-pages` is `unseen-handler-risks-pages`, since cancellation and most handlers are fixed, and debuggers moved to the assumptions. `spread-closed-input-takes-write` is in `spread-close-comes-late`. `inexact-statistics` is `late-detach-sets-last-pid`, since its other parts moved to the reference. |
| not fixed, and still open | 2 | `other-waiters-post-loses-page`, and `futex-wait-loses-page`, whose part on a static libc's own store moved to the guarantees |

So 7 of the 60 are still open. `kill-hits-other-node` was narrowed and came from the last table, which makes 8 rows. [Another entry](../decisions/refuting-known-issues.md) has the arguments for most moves, and each bug's own page has the rest. `held-handler-sends-ticks-elsewhere` is a ninth, which came with the wait before handlers.

In the other tables, `flock-misses-alarm`, `spread-splice-comes-short`, `proc-descriptor-stale` and `unlink-beats-creation` are fixed. So is `shim-takes-library-names`, but for a part that moved to the reference with `stopped-semop-restarts`.
What is left of `spread-close-unlocks-late` is in `spread-close-comes-late`, and that of `spread-stopped-reader-pins-page` is among [spreading's differences](../../docs/spreading.md#differences-from-one-machine). `alarm-lost-in-page-wait` and `handler-runs-inside-call` are narrowed, and `spread-reopened-writers-take-turns` is new.
