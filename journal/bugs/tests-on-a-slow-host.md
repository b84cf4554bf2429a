# Four suites failed while the host took the cores away

CI failed on 20b88a1 in `clients.debian`, `ends`, `escapes` and `identities`. Every suite that ran in the same five minutes took 2 to 10 times as long as usual, and those before and after did not.

**Cause.** A traced call is a chain of wake-ups, and each waits while a virtual machine's host runs something else. A real-time task on each core, which spins for 1.5 ms and sleeps for 0.3 on average, gave the same picture: 10,000 inline calls under a timer took 84 s in place of 2.4, and the looks beside mounts 65 s in place of 7. That the host did so is inferred, since CI keeps no such figure.

Three of the four had only run into a time limit that was meant to end a hang. The fourth was a wrong `shm_lpid`, and a bug.

**Fix.** Those limits are 600 s: the default in tests/clients, stress-ng's, and that of the crossed transfers. A whole suite there has 1,800 s. The counts of work are as they were. No fault test's limit changed. `escapee` arms its timer from its handler, since a fixed period that is shorter than a traced signal's delivery lets the program do nothing else. That gives about a quarter fewer signals, and a model that checked the change saw a planted EINTR still fail.

**Wrong guess.** That the loop of mounts in `clients.identities` slowed the others. The same eight suites together, on a quiet host, took their usual time.

**Another chance failure,** in the next run: `segments.locks_add_up_to_the_limit` got ENOMEM on the bare kernel. The dynamic and the static suite ran in step as one user, whose locked segments the kernel adds up over all IPC namespaces. They now take turns.

**A limit that stays.** Before its first fault, `test_patterns_in_bad_weather` waits 90 s for a head to move. A head moves only to a caller whose lead cannot be chance, which there takes about 60 calls a second. With seven suites on six cores, and a real-time task taking a quarter of each, the callers made about 30, and the wait timed out. The test normally has four cores to itself, and was left as it is.

## A holder that was counted twice

`test_holders_die_under_random_faults` once saw two holders where it expected one. When a crash ended a round early, the test killed that round's runners and began the next at once. It waited neither for the old holder's end nor for its node to be suspected, so the holder could rightly still count.

I first guessed that the holder had been on the crashed node. Crashing the leader again and again showed the failure twice in 41 crashes. In the one that I traced, only the observer had died, and the next round asked just as the shard failed over.

Such a round now goes on to the check of a death, which it used to skip, so the test is stricter. It then passed through 24 crashes of the leader.

## The whole suite on a third of the cores

Three such runs failed seven tests in all. Two were bugs: [a lost line](sigbus-outruns-its-line.md), and a loser's right to write. `cli.recovery` found no pair of chains to lose, and now waits for its shards to come to rest; that cause is inferred.
These failed once each and were not traced: a head that never moved in `test_patterns_in_bad_weather`, a proof that was not made in `proofs.misses`, a voter that outlived a shutdown in `cli.late_stops`, and a killed sleeper that left its message in `clients.ends`. A node that was suspected for lack of a core would explain the last two.

## Three of them traced

**`cli.late_stops`.** The likely cause is a bug: [a shutdown never told a suspected node](shutdown-skips-suspect.md).

**`clients.ends`.** The test was wrong. Its cut of 30 ms also lasts while one command ends and another starts. With six copies and six busy loops on one core, a node was suspected in 175 cases of 234, and 2 failed.
A sleeper on a suspected node is passed over, as the guarantees say. Without that load, cuts of 0.03 and 0.15 s passed, and those of 0.3, 0.5 and 0.8 s left the message in its queue.
The two tests that need a brief cut now play a failed round again, but only if the council's log shows such a suspicion during it. All 234 cases then passed under the same load, and a planted failure with no suspicion counted at once.

Another case failed once in three runs on one core, when its cut of 1 s outlasted the lease. It now has the long lease.

**`test_patterns_in_bad_weather`.** It is the limit above, and the test is unchanged. Two copies on one core both saw no head move. A serial caller beside the test's job made 50 to 98 calls a second on one core, and the head moved once in 27 s.
On the four cores that the test is given it made 378 to 635, and the head had moved at eight of nine looks. More callers would hide that, but the faults would then meet no moving head.
