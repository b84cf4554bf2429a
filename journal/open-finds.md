# Seven open bugs that have no test yet

The model testers `b-core` and `b-cluster` found these on d03bb78 to 7bc0de6, worst first. No fix has landed, and each still needs a test and a file of its own.

| Name | How it shows | Cause, by reading |
|---|---|---|
| late-undo-op-serves-later-sleeper | A process is killed with a call in flight during a cut of 1 s. Its `SEM_UNDO` post or take serves a sleeper that began after the death (4 of 4). Its plain post lands after a served or stopped sleeper showed a zero (4 of 4). With another node paused, its message enters a queue that was full until after the death (3 of 3). | Holes in [the summons](late-semop.md). What a sleeper sees is not noted as a call that matters, and `note` tests whether the line is empty rather than who is first in it. |
| passed-over-takes-higher-type | `msgrcv` for type -3, asleep through a short cut, gets type 2 while type 1 is queued. Also in 0.4.0. | Not recorded. |
| reboot-all-window | Every machine reboots, and the first returns in the 0.2 s before the last two give up their stop. All shards count as lost, and every key gives EIO until `accept-loss` (4 of 4). | The newcomer keeps the old map alive. |
| long-queue-expels | A node behind a lossless queue of 400 ms is expelled once it reads pages or a repair begins (4 of 4; 320 ms passes). Also in 0.4.0. | `kSilence` in links/paths.cpp is a fixed 350 ms, so each late answer drops the connection. `Post::resend` does likewise. |
| counters-starve-each-other | With several creators at a limit, `semget` blocks for 3 to 11 s and seldom gives ENOSPC. 0.4.0 took under a second. | The rest of [get-never-refused](get-never-refused.md): those who count do not hold each other. |
| returning-rack-lopsided | With two domains, a returning rack's first machine keeps 1,582 copies, where its share is 512. 220 MB fit, of the manual's 317. 0.4.0 is worse. | Not recorded. |
| spin-lock-out-of-order | A spin lock at a hot page that is reached through a global pointer no longer passes in order, as the manual promises. | Since 2005a01, a step at a hot page ends at any load of a process's own variable. |

One recorded history of a set, as a cut-off node was expelled, failed the strict rule of a tester's checker and was not analysed. Each `siglongjmp` out of a futex wait leaks one mapping.
