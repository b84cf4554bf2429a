# A fault test forgot the writes that its own alarm breaks off

`test_sweeps_without_strict_saves[spin_locks]` failed once, while the suites were looped on overloaded cores. A crash had taken a page that the dead sweeper was not working on.

**Cause.** The test was wrong. The ledger showed three writes begun on that page and none finished, in a second when a node was cut off. After 2 s the sweepers' alarms took them out of their page faults, and they went on to other pages. Their nodes' requests stayed open until the cut healed. One of those nodes crashed 0.18 s later, by all signs with the unused right to write.

The guarantees allow that loss: the code was bound to write the page, barring a signal. The test allowed only the page that a dead sweeper had turned to last.

**Check.** A program broke off twelve writes to a lazy segment in the same way, during a blackout. A crash 0.12 s after the heal lost all twelve pages, and one after 0.27 s lost five.

**Fix.** A sweeper notes each page that its alarm made it give up, and a crash may take those of a sweeper that died. The faults, their timing, the workload and the seed are unchanged.

**Set aside.**

- Excusing every page that never held data, as the strict test does. The lost page was such a one, but the same race can take a page that has data, and the lazy test would no longer bound the guesses ahead of a sweep.
- Excusing a page only for some time after its alarm. The right comes when the fault heals, which the sweeper cannot see.

**Also seen.** The surviving sweepers' agents wrote "SIGBUS at ..." for their open requests, though the threads had left those faults and got no signal. The page was really lost, so the line was left as it is.

**Later.** The system was [fixed instead](signal-cuts-proof.md), and the test is strict again.
